//! From a message to a line for a gateway, with no broker. `crates/cli/poletop/tests/mqtt` has a real one.

use std::time::Duration;

use jiff::{SignedDuration, Timestamp};
use poletop_language::Grid;
use serde_json::{Value, json};

use crate::clock::Now;
use crate::meters::{Message, Meters};
use crate::refusals::Refusal;

const BUSES: &str = "id,serial,nominal_v,gateway\nb1,A1,200,g\nb2,77,100,g\nb3,,,g\nfar,F,,elsewhere\n";
const VOLTAGE: &str = r#"name = "voltage"
    table = "bus"
    topic = "m/{serial}/#"
    time = "ts"
    columns.pu = { field = "v", per = "nominal_v" }
"#;
/// 2027-01-15T08:00:00Z, when the machine has been up for 10,000 s.
const NOON: i64 = 1_800_000_000;
/// The driver has run for this many seconds by then.
const RUN: i64 = 9_000;

struct Bench(Meters, i64);

fn load(inputs: &[&str]) -> anyhow::Result<Bench> {
    let grid = Grid::parse([("bus".into(), BUSES.into())])?;
    let inputs = inputs.iter().map(|text| toml::from_str(text)).collect::<Result<_, _>>()?;
    Ok(Bench(Meters::new(inputs, &grid, |gateway| gateway == "g", Duration::from_secs((10_000 - RUN) as u64))?, 0))
}

impl Bench {
    fn now(&self) -> Now {
        let time = Timestamp::from_second(NOON).unwrap() + SignedDuration::from_secs(self.1);
        Now { time, since_boot: Duration::from_secs((10_000 + self.1) as u64) }
    }

    fn refusals(&mut self, topic: &str, message: impl ToString) -> Vec<Refusal> {
        self.hear(Message { topic, payload: message.to_string().as_bytes(), is_retained: false })
    }

    fn retained(&mut self, message: &Value) -> Vec<Refusal> {
        self.hear(Message { topic: "m/A1", payload: message.to_string().as_bytes(), is_retained: true })
    }

    fn hear(&mut self, message: Message<'_>) -> Vec<Refusal> {
        self.0.take(message, Some(self.now())).into_iter().filter_map(Result::err).collect()
    }

    /// The device, age and values of each reading that the gateway is told.
    fn told(&mut self) -> Value {
        let line: Value =
            self.0.next_line(0).map_or(json!({"readings": []}), |it| serde_json::from_slice(&it).unwrap());
        let age = |it: &Value| self.now().since_boot.as_secs_f64() - it["taken"].as_f64().unwrap();
        line["readings"].as_array().unwrap().iter().map(|it| json!([it["device"], age(it), it["values"]])).collect()
    }

    #[track_caller]
    fn read(&mut self, topic: &str, message: Value) -> Value {
        assert_eq!(self.refusals(topic, message), []);
        self.told()
    }
}

#[test]
fn a_reading_is_as_old_as_its_timestamp_says_in_any_form() {
    let in_brisbane = format!("{VOLTAGE}time_zone = 'Etc/GMT-10'");
    let then = NOON - 30;
    let counts = [json!(then), json!(then.to_string()), json!(then * 1_000), json!(then * 1_000_000_000)];
    let texts = ["2027-01-15T07:59:30Z", "2027-01-15 02:59:30-05:00", "2027-01-15T17:59:30"].map(Value::from);
    for time in counts.into_iter().chain(texts) {
        let told = load(&[&in_brisbane]).unwrap().read("m/A1", json!({"ts": time, "v": 210}));
        assert_eq!(told, json!([["bus/b1", 30.0, {"pu": 1.05}]]), "{time}");
    }
}

#[test]
fn a_repeated_or_overtaken_message_changes_nothing_and_a_restarted_gateway_gets_the_true_age() {
    let mut bench = load(&[VOLTAGE]).unwrap();
    bench.read("m/A1", json!({"ts": NOON, "v": 210}));
    bench.1 = 100;
    for time in [NOON, NOON - 1] {
        assert_eq!(bench.refusals("m/A1", json!({"ts": time, "v": 190})), [Refusal::Repeated]);
    }
    assert_eq!(bench.told(), json!([]));
    bench.0.tell_again(0);
    assert_eq!(bench.told(), json!([["bus/b1", 100.0, {"pu": 1.05}]]));
}

#[test]
fn a_message_from_the_future_is_not_taken_even_when_its_date_has_come_and_holds_back_no_other() {
    let (mut bench, early) = (load(&[VOLTAGE]).unwrap(), json!({"ts": NOON + 60, "v": 190}));
    assert_eq!(bench.refusals("m/A1", &early), [Refusal::Future(Duration::from_secs(60))]);
    assert!(matches!(bench.refusals("m/A1", json!({"ts": "2099-01-01T00:00Z", "v": 1}))[..], [Refusal::Future(_)]));
    assert_eq!(bench.read("m/A1", json!({"ts": NOON, "v": 200})), json!([["bus/b1", 0.0, {"pu": 1.0}]]));
    bench.1 = 61;
    assert_eq!(bench.refusals("m/A1", &early), [Refusal::OnceFuture]);
    assert_eq!(bench.told(), json!([]));
}

#[test]
fn the_error_of_a_meters_clock_is_added_to_every_age() {
    let mut bench = load(&[&format!("{VOLTAGE}clock_error_s = 5")]).unwrap();
    assert_eq!(bench.read("m/A1", json!({"ts": NOON - 1, "v": 200}))[0][1], 6.0);
    assert_eq!(bench.read("m/A1", json!({"ts": NOON + 3, "v": 200}))[0][1], 2.0);
    assert!(matches!(bench.refusals("m/A1", json!({"ts": NOON + 6, "v": 200}))[..], [Refusal::Future(_)]));
}

#[test]
fn readings_go_on_when_this_machines_clock_is_put_back_and_stop_while_it_is_not_trusted() {
    let mut bench = load(&[VOLTAGE]).unwrap();
    bench.read("m/A1", json!({"ts": NOON, "v": 200}));
    bench.1 = -3_600;
    let message = json!({"ts": NOON - 3_601, "v": 210});
    let text = message.to_string();
    let heard = Message { topic: "m/A1", payload: text.as_bytes(), is_retained: false };
    assert_eq!(bench.0.take(heard, None), [Err(Refusal::NoClock)]);
    assert_eq!(bench.read("m/A1", message), json!([["bus/b1", 1.0, {"pu": 1.05}]]));
}

#[test]
fn a_malformed_message_gives_no_reading_and_a_reason() {
    let mut bench = load(&[VOLTAGE]).unwrap();
    let with = |time: Value, volts: Value| json!({"ts": time, "v": volts}).to_string();
    let messages = [
        ("{".into(), "not JSON"),
        ("[".repeat(100_000), "not JSON"),
        (" ".repeat(2 << 20), "more than 1 MiB"),
        ("230".into(), "no `v`"),
        (json!({"v": 230}).to_string(), "no `ts`"),
        (with(json!("2027-01-15T08:00:00"), json!(230)), "or a `time_zone`"),
        (with(json!(null), json!(230)), "not a count"),
        (with(json!(true), json!(230)), "not a count"),
        (with(json!(1e300), json!(230)), "not a count"),
        (with(json!(-5), json!(230)), "before this driver started"),
        (with(json!(NOON), json!("NaN")), "not a number"),
        (with(json!(NOON), json!(1e20)), "not a number below"),
        (with(json!(NOON), json!([230])), "not a number"),
    ];
    for (message, reason) in messages {
        let refusals = bench.refusals("m/A1", message);
        assert!(refusals.len() == 1 && refusals[0].to_string().contains(reason), "{refusals:?} for {reason}");
    }
    let good = json!({"ts": NOON, "v": 230});
    assert_eq!(bench.refusals("m/é\n", &good)[0].to_string(), r#"no bus in the grid model has serial "é\n""#);
    assert_eq!(bench.refusals("m/", &good).len(), 1, "an empty cell names no device");
    assert_eq!(bench.read("m/F", good), json!([]), "it is for another machine");
}

#[test]
fn one_message_can_give_several_inputs_of_several_devices() {
    let common = "table = 'bus'\ntopic = 'ami/+'\neach = 'meters'\ndevice.serial = 'sn'\ntime = 'head.at'\n";
    let power = format!(
        "{common}name = 'power'
        valid.quality = 192
        columns.kw = {{ field = 'phases.1.w', scale = -0.001, offset = 1 }}
        columns.on = {{ field = '/relay.closed' }}"
    );
    let voltage = format!("{common}name = 'voltage'\ncolumns.pu = {{ field = 'v', per = 'nominal_v' }}");
    let mut bench = load(&[&power, &voltage]).unwrap();
    let first = json!({"sn": "A1", "quality": 192.0, "phases": [{}, {"w": "2500"}], "relay.closed": true});
    let meters = json!([first, {"sn": 77, "v": 101, "head": {"at": NOON - 9}}]);
    let told = bench.read("ami/7", json!({"head": {"at": NOON - 2}, "meters": meters}));
    assert_eq!(told, json!([["bus/b1", 2.0, {"kw": -1.5, "on": 1.0}], ["bus/b2", 9.0, {"pu": 1.01}]]));

    let meters = json!([{"sn": "A1", "quality": 0, "relay.closed": true}, {"sn": 77, "v": null}]);
    let told = bench.read("ami/7", json!({"head": {"at": NOON}, "meters": meters}));
    assert_eq!(told, json!([["bus/b1", 0.0, {"kw": null, "on": null}], ["bus/b2", 0.0, {"pu": null}]]));
}

#[test]
fn a_topic_can_belong_to_one_device_and_carry_a_list() {
    let mut bench = load(&[&format!("{}id = 'b2'", VOLTAGE.replace("{serial}/#", "head"))]).unwrap();
    let list = json!([{"ts": NOON - 2, "v": 99}, {"ts": NOON - 1, "v": 102}]);
    assert_eq!(bench.read("m/head/other", list.clone()), json!([]));
    assert_eq!(bench.read("m/head", list), json!([["bus/b2", 1.0, {"pu": 1.02}]]));
}

#[test]
fn a_mistake_in_an_input_is_named() {
    let mistakes = [
        ("\"bus\"", "\"home\"", "the grid has no home.csv"),
        ("{serial}", "{nmi}", "no column `nmi`, but only id, serial"),
        ("{serial}", "x{serial}", "must each be a whole level"),
        ("/#", "/#/v", "`#` the last"),
        ("{serial}", "+", "nothing says which bus"),
        ("{serial}", "{gateway}", "bus/b2 and an earlier row both have gateway \"g\""),
        ("{serial}", "{id}", "for bus/b3: its `nominal_v` is ``"),
        ("time =", "id = 'b9'\ntime =", "no row `b9`"),
        ("time =", "id = 'far'\ntime =", "no bus that it could be for has its gateway"),
        ("time =", "time_zone = 'Mars'\ntime =", "not a `time_zone`"),
        ("time =", "clock_error_s = -1\ntime =", "from 0 to"),
        ("time =", "when =", "unknown field `when`"),
        ("per =", "scale = 0, per =", "cannot be 0"),
    ];
    for (right, wrong, reason) in mistakes {
        let error = format!("{:#}", load(&[&VOLTAGE.replace(right, wrong)]).err().expect(wrong));
        assert!(error.contains(reason), "{error}");
    }
    assert!(load(&[VOLTAGE, VOLTAGE]).err().unwrap().to_string().contains("both give `voltage` of bus/b1"));
}

#[test]
fn a_bad_quality_withdraws_a_reading_even_with_no_value_or_no_new_time() {
    let good = json!({"ts": NOON - 5, "v": 210, "q": "good"});
    for bad in [json!({"ts": NOON - 5, "v": 210, "q": "bad"}), json!({"ts": NOON - 5, "q": "bad"})] {
        let mut bench = load(&[&format!("{VOLTAGE}valid.q = 'good'")]).unwrap();
        bench.read("m/A1", good.clone());
        assert_eq!(bench.read("m/A1", bad.clone()), json!([["bus/b1", 5.0, {"pu": null}]]));
        for repeat in [&bad, &good] {
            assert_eq!(bench.refusals("m/A1", repeat), [Refusal::Repeated]);
        }
    }
}

#[test]
fn a_driver_that_has_forgotten_everything_takes_no_value_that_it_has_not_witnessed() {
    let mut bench = load(&[&format!("{VOLTAGE}clock_error_s = 5")]).unwrap();
    // Its date proves nothing, since it may have been in the future when it was published.
    assert_eq!(bench.retained(&json!({"ts": NOON, "v": 210})), [Refusal::Retained]);
    // A bridge sends its retained messages again as new ones. An earlier driver took dates up to 5 s ahead.
    assert_eq!(bench.refusals("m/A1", json!({"ts": NOON - RUN + 4, "v": 210})), [Refusal::BeforeStart]);
    assert_eq!(bench.told(), json!([]));
    assert_eq!(bench.read("m/A1", json!({"ts": NOON - RUN + 5, "v": 200})), json!([["bus/b1", 9e3, {"pu": 1.0}]]));
}

#[test]
fn a_withdrawal_that_was_missed_still_counts_and_is_as_old_as_it_says() {
    let mut bench = load(&[VOLTAGE]).unwrap();
    assert_eq!(bench.retained(&json!({"ts": NOON - 86_400, "v": null})), []);
    assert_eq!(bench.told(), json!([["bus/b1", 1e4, {"pu": null}]]), "as old as the machine's boot");
    bench.read("m/A1", json!({"ts": NOON - 2, "v": 200}));
    assert_eq!(bench.retained(&json!({"ts": NOON - 3, "v": null})), [Refusal::Repeated]);
    assert_eq!(bench.retained(&json!({"ts": NOON - 1, "v": null})), []);
    assert_eq!(bench.told(), json!([["bus/b1", 1.0, {"pu": null}]]));
}

#[test]
fn a_byte_order_mark_and_a_closing_nul_are_passed_over() {
    let mut bench = load(&[VOLTAGE]).unwrap();
    assert_eq!(bench.refusals("m/A1", format!("\u{feff}{}\0", json!({"ts": NOON, "v": 210}))), []);
    assert_eq!(bench.told(), json!([["bus/b1", 0.0, {"pu": 1.05}]]));
}

#[test]
fn a_local_time_that_comes_twice_is_the_latest_that_has_come() {
    let zone = "time_zone = 'America/Chicago'";
    let change = "2027-11-07T07:00Z".parse::<Timestamp>().unwrap().as_second() - NOON;
    let mut bench = load(&[&format!("{VOLTAGE}{zone}")]).unwrap();
    let at = |time: &str, volts: u32| json!({"ts": format!("2027-11-07T{time}"), "v": volts});
    for (second, time, volts, age) in
        [(-3_000, "01:09:58", 200, 2.0), (5, "01:59:50", 202, 15.0), (9, "01:00:08", 204, 1.0)]
    {
        bench.1 = change + second;
        assert_eq!(bench.read("m/A1", at(time, volts))[0][1], age, "{time}");
    }
    bench.1 = change + 601;
    let backlog = json!([at("01:10", 190), at("01:40", 190), at("01:10", 220)]);
    assert_eq!(bench.refusals("m/A1", backlog), [Refusal::Repeated]);
    assert_eq!(bench.told(), json!([["bus/b1", 1.0, {"pu": 1.1}]]));

    bench.1 = change - 3_000;
    bench.read("m/77", at("01:10", 100));
    bench.1 = change + 601;
    assert_eq!(bench.refusals("m/77", at("01:10", 100)), [Refusal::Repeated], "a dead meter's last message");
}

#[test]
fn a_logger_that_is_an_hour_late_stays_so_in_the_hour_that_comes_twice() {
    let change = "2027-11-07T07:00Z".parse::<Timestamp>().unwrap().as_second() - NOON;
    let mut bench = load(&[&format!("{VOLTAGE}time_zone = 'America/Chicago'")]).unwrap();
    for (second, time) in [(-599, "00:50"), (1, "01:00"), (1_801, "01:30"), (3_601, "01:00")] {
        bench.1 = change + second;
        let message = json!({"ts": format!("2027-11-07T{time}"), "v": 200 + second / 600});
        assert_eq!(bench.read("m/A1", message)[0][1], 3_601.0, "{time}");
    }
}

#[test]
fn a_withdrawal_that_is_heard_live_counts_whatever_its_time() {
    let input = format!("{VOLTAGE}valid.q = 'good'\neach = 'list'");
    let good = |time| json!({"q": "good", "list": [{"ts": time, "v": 210}]});
    let wills =
        [json!({"ts": NOON - 60}), json!({}), json!({"ts": NOON + 60}), json!({"list": []}), json!({"list": [{}]})];
    for mut will in wills {
        will["q"] = json!("bad");
        let mut bench = load(&[&input]).unwrap();
        assert_eq!(
            bench.read("m/A1", will.clone())[0][2],
            json!({"pu": null}),
            "the gateway may have an earlier driver's"
        );
        for age in [5, 4] {
            assert_eq!(bench.read("m/A1", good(NOON - age))[0][2], json!({"pu": 1.05}));
            assert_eq!(bench.read("m/A1", will.clone()), json!([["bus/b1", age as f64, {"pu": null}]]), "{will}");
            assert_eq!(bench.refusals("m/A1", good(NOON - age)), [Refusal::Repeated]);
        }
    }
    let mut bench = load(&[&input]).unwrap();
    let history = json!({"list": [{"ts": NOON, "v": 210, "q": "good"}, {"ts": NOON - 9, "q": "bad"}]});
    assert_eq!(bench.refusals("m/A1", history), [Refusal::Repeated]);
    assert_eq!(bench.told(), json!([["bus/b1", 0.0, {"pu": 1.05}]]));
}

#[test]
fn a_bad_record_in_a_backlog_withdraws_nothing_even_after_a_live_reading_but_a_later_will_does() {
    let mut bench = load(&[&format!("{VOLTAGE}valid.q = 'good'")]).unwrap();
    let record = |age, quality| json!({"ts": NOON - age, "v": 210, "q": quality});
    bench.read("m/A1", record(2, "good"));
    for (age, quality) in [(90, "good"), (80, "bad"), (70, "bad")] {
        assert_eq!(bench.refusals("m/A1", record(age, quality)), [Refusal::Repeated]);
    }
    assert_eq!(bench.read("m/A1", record(1, "good"))[0][2], json!({"pu": 1.05}));
    assert_eq!(bench.refusals("m/A1", record(60, "bad")), [Refusal::Repeated]);
    bench.1 += 6;
    assert_eq!(bench.read("m/A1", record(60, "bad"))[0][2], json!({"pu": null}));
}

#[test]
fn a_will_counts_at_once_after_a_message_that_repeats_old_records_beside_a_new_one() {
    let mut bench = load(&[&format!("{VOLTAGE}valid.q = 'good'")]).unwrap();
    let record = |age, quality| json!({"ts": NOON - age, "v": 210, "q": quality});
    bench.read("m/A1", json!([record(3, "good"), record(2, "good")]));
    bench.refusals("m/A1", json!([record(3, "good"), record(2, "good"), record(1, "good")]));
    assert_eq!(bench.read("m/A1", record(60, "bad"))[0][2], json!({"pu": null}));
}

#[test]
fn a_quality_may_be_left_out_only_if_it_is_zero_and_any_other_is_asked_for_by_name() {
    let message = json!({"ts": NOON, "v": 210});
    let mut bench = load(&[&format!("{VOLTAGE}valid.StatusCode = 0\nvalid.fault = false")]).unwrap();
    assert_eq!(bench.read("m/A1", message.clone())[0][2], json!({"pu": 1.05}));
    assert_eq!(bench.read("m/A1", json!({"ts": NOON, "StatusCode": 0x8000_0000_u32}))[0][2], json!({"pu": null}));
    let mut bench = load(&[&format!("{VOLTAGE}valid.q = 'good'")]).unwrap();
    assert_eq!(bench.refusals("m/A1", message), [Refusal::NoQuality("q".into())]);
    assert_eq!(bench.told()[0][2], json!({"pu": null}));
}
