//! What is refused of devices that poll by IEEE 2030.5.

use poletop_compiler::{Options, compile};
use poletop_language::{Grid, check};

const ALL: &str = "output limit(home; kw: number) at home take min. failsafe limit(H, 0) if home(H, _, _).";

/// The home `h1` has these cells, and `h2` is reached in another way.
fn refusal(program: &str, (columns, cells): (&str, &str)) -> Option<String> {
    let homes = format!("id,controller,is_ours,sep2,{columns}\nh1,s1,0,{},{cells}\nh2,s1,1,,many\n", "Ab".repeat(20));
    let files = [("controller", "id,substation,kind\ns1,a,substation\n".to_owned()), ("home", homes)];
    let grid = Grid::parse(files.map(|(name, text)| (name.to_owned(), text))).unwrap();
    let program =
        check("p.rules", &format!("{program} table home(id; controller, is_ours: number) at controller.")).unwrap();
    compile(&program, &grid, &Options::default()).err().map(|errors| errors.0[0].title.clone())
}

#[test]
fn a_lease_of_under_two_polls_is_refused_only_of_a_program_that_claims_the_device() {
    let too_short = "a lease of 131 s is too short for `h1`, which polls every 60 s";
    assert_eq!(refusal(&format!("lease 131 s. {ALL}"), ("poll_s", "")).unwrap(), too_short);
    assert_eq!(refusal(&format!("lease 132 s. {ALL}"), ("poll_s", "")), None);
    assert!(refusal(&format!("lease 132 s. {ALL}"), ("clock_error_s", "6")).is_some());
    assert!(refusal(&format!("program quick. {ALL}"), ("poll_s", "")).is_some());
    assert_eq!(refusal(&format!("program quick. {}", ALL.replace("_, _", "_, 1")), ("poll_s", "")), None);
}

#[test]
fn an_output_that_holds_is_refused() {
    let program = "lease 1 h. output connect(home; on: 0..1) at home hold. connect(H, 1) if home(H, _, _).";
    assert!(refusal(program, ("poll_s", "")).unwrap().contains("no command that holds"));
}

#[test]
fn a_cell_that_cannot_be_served_is_refused_by_its_name() {
    let cells = [("poll_s", "0"), ("post_s", "1.5"), ("aggregator", "AB"), ("ramp_s", "0.001"), ("forward", "up")];
    for (column, cell) in cells {
        let title = refusal(&format!("lease 1 h. {ALL}"), (column, cell)).unwrap();
        assert!(title.starts_with(&format!("the `{column}` of `h1` must be")), "{title}");
    }
}
