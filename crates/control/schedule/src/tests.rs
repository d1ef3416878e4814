use jiff::tz::TimeZone;

use super::*;
use crate::times::Times;

const PROGRAM: &str = "table inverter(id; controller) at controller.
    schedule envelope(inverter; kw: 0..100) at inverter.";

fn chicago() -> Option<TimeZone> {
    TimeZone::posix("CST6CDT,M3.2.0,M11.1.0").ok()
}

/// As the keepers would take it.
fn read(text: &str, each: Option<&str>) -> Result<Upload, String> {
    let programs = [poletop_language::check("a.rules", PROGRAM).unwrap()];
    let declared = Declared::find(&programs, "envelope")?;
    let (upload, _) = Upload::read(
        "a.csv",
        text.as_bytes(),
        declared,
        Options { zone: chicago(), each: each.map(|it| it.parse().unwrap()), ..Options::default() },
    )?;
    let grid = Grid::parse([("inverter".into(), "id,controller\ni1,c\ni2,c\n".into())]).unwrap();
    let upload = Upload::unpack(&upload.pack(), Memory::UNLIMITED).unwrap();
    upload.check("a.csv", declared, &grid).map(|()| upload)
}

#[test]
fn times_are_read_as_people_and_spreadsheets_write_them() {
    let expected = "2027-01-19T20:05Z".parse::<jiff::Timestamp>().unwrap().as_second();
    for cell in [
        "2027-01-19T20:05:00Z",
        "2027-01-19T14:05:00.000-06:00",
        "2027-01-19 14:05",
        " 2027-01-19T14:05:00 ",
        "2027/1/19 14:05",
        "2027-01-19 20:05 UTC",
        "2027-01-19 21:05:00 +0100",
        "2027-01-19 15:05 -05",
        "1/19/2027 2:05 PM",
        "1/19/27 14:05",
        "1/19/2027, 2:05:00\u{202f}pm",
        "19/01/2027 2:05PM",
        "19.01.2027 14:05",
        "19-Jan-27 14:05",
        "January 19, 2027 2:05 PM",
    ] {
        assert_eq!(Times::new(chicago(), None).read(cell).map_err(|it| it.title), Ok(expected), "{cell}");
    }
    let read = |dates, cell| Times::new(chicago(), dates).read(cell).unwrap();
    assert_eq!(read(None, "2027-01-08 24:00"), read(Some(Dates::MonthFirst), "1/9/2027"));
    assert_eq!(read(None, "2027-09-01"), read(Some(Dates::DayFirst), "1/9/2027 12:00 AM"));
}

#[test]
fn a_time_that_could_mean_two_moments_or_none_is_refused() {
    for (zone, cell, why) in [
        (None, "2027-01-19 14:05", "which time zone"),
        (chicago(), "1/9/2027 14:05", "could be 1 September or 9 January"),
        (chicago(), "2027-11-07 01:30", "comes twice"),
        (chicago(), "2027-03-14 02:30", "clocks go forward"),
        (chicago(), "2027-01-19 14:05 CST", "not an offset"),
        (chicago(), "2027-02-30 14:05", "not a date"),
        (chicago(), "14:05", "not a date"),
        (chicago(), "46406.5", "not a date"),
        (chicago(), "2027-01-19 14:05:00.5", "whole second"),
    ] {
        let error = Times::new(zone, None).read(cell).unwrap_err().title;
        assert!(error.contains(why), "{cell}: {error}");
    }
    let mut times = Times::new(chicago(), None);
    assert!(times.read("6/21/2030").is_ok() && times.read("22/6/2030").is_err());
}

#[test]
fn a_spreadsheets_file_is_read_in_any_order() {
    let text = "\u{feff}Start;Note;kW;Inverter\r\n2027-01-19 14:10;;none;i2\r\n;;;\r\n2027-01-19 14:05;a;2.5;i2\r\n";
    let Upload(all) = read(text, Some("5m")).unwrap();
    let rows = all[0].timetable.rows().unwrap();
    let shown = Vec::from_iter(rows.iter().map(|it| (it.from - rows[0].from, it.until - it.from, it.values.to_vec())));
    assert!(read("from, kw, inverter\n2027-01-19 14:05, 2.5, i2", Some("5m")).is_ok());
    assert_eq!(shown, [(0, 300, vec!["2.5".parse().unwrap()]), (300, 300, Vec::new())]);
}

#[test]
fn each_mistake_is_named_with_its_line() {
    for (row, why) in [
        ("i1,2027-01-19 14:30,2027-01-19 16:00,1", "this row of `i1` overlaps the one on line 2"),
        ("i22,2027-01-19 14:00,2027-01-19 15:00,1", "there is no inverter called `i22`"),
        ("i2,2027-01-19 14:00,2027-01-19 15:00,101", "`kw` must be in the range 0..100"),
        ("i2,2027-01-19 14:00,2027-01-19 15:00,", "`kw` is empty"),
        ("i2,2027-01-19 14:00,2027-01-19 15:00,1,5", "this row has 5 cells"),
        ("i2,2027-01-19 14:00,2027-01-19 00:00,1", "this row does not end after it begins"),
    ] {
        for (end, last) in [("\n", "\n"), ("\r\n", "\r\n"), ("\n", ""), ("\r\n", "")] {
            let lines = ["inverter,from,until,kw", "i1,2027-01-19 14:00,2027-01-19 15:00,1", row];
            let error = read(&(lines.join(end) + last), None).err().unwrap();
            assert!(error.contains(&format!("a.csv:3: {why}")), "{error}");
        }
    }
    for (text, why) in
        [("", "has no rows"), ("inverter,from,kw\n", "--each"), ("id,from,until,kw\n", "no column `inverter`")]
    {
        assert!(read(text, None).err().unwrap().contains(why), "{text}");
    }
}

#[test]
fn a_column_that_only_the_shadow_declares_is_saved_if_the_file_has_it() {
    let programs = [PROGRAM.to_owned(), PROGRAM.replace("0..100", "0..200, kvar: number")];
    let programs = programs.map(|text| poletop_language::check("a.rules", &text).unwrap());
    let declared = Declared::find(&programs, "envelope").unwrap();
    let grid = Grid::parse([("inverter".into(), "id,controller\ni1,c\n".into())]).unwrap();
    for (columns, cells, saved) in [("kw", "1", Some(1)), ("kw,kvar", "1,2", Some(2)), ("kw,kvar", "150,2", None)] {
        let text = format!("inverter,from,until,{columns}\ni1,2030-01-01T00:00Z,2030-01-02T00:00Z,{cells}\n");
        let (upload, _) = Upload::read("a.csv", text.as_bytes(), declared, Options::default()).unwrap();
        let checked = upload.check("a.csv", declared, &grid).ok();
        assert_eq!(checked.map(|()| upload.0[0].timetable.rows().unwrap()[0].columns.len()), saved);
    }
}

#[test]
fn a_date_with_dots_follows_the_order_that_is_given() {
    let read = |dates, cell| Times::new(chicago(), dates).read(cell).unwrap();
    assert_eq!(read(Some(Dates::MonthFirst), "06.07.2030"), read(None, "2030-06-07"));
    assert_eq!(read(None, "06.07.2030"), read(None, "2030-07-06"));
}

#[test]
fn a_day_is_as_long_as_its_zone_makes_it() {
    for (from, each, hours) in [
        ("2027-03-14", "1d", 23),
        ("2027-11-07", "1d", 25),
        ("2027-11-07T00:00-05:00", "1d", 25),
        ("2027-11-07T05:00Z", "1d", 24),
        ("2027-11-07", "24h", 24),
        ("2027-03-28T00:00+01:00[Europe/Berlin]", "1d", 23),
        ("2027-03-14T00:00+01:00[Europe/Berlin]", "2d", 48),
        ("2027-03-27T23:00Z[Europe/Berlin]", "1d", 23),
    ] {
        let mut times = Times::new(chicago(), None);
        let length = times.after(from, each.parse().unwrap()).unwrap() - times.read(from).unwrap();
        assert_eq!(length, hours * 3_600, "{from} {each}");
    }
}

#[test]
fn a_row_may_end_just_as_the_clocks_go_forward() {
    let read = |cell| Times::new(chicago(), None).read(cell).unwrap();
    assert_eq!(read("2027-03-14 02:00"), read("2027-03-14 03:00"));
}

#[test]
fn rows_that_end_just_short_of_the_next_are_refused() {
    let file = |until: &str, more: &str| {
        let rows = format!("i1,2027-01-19 12:00,2027-01-19 {until},1\ni1,2027-01-19 12:30,2027-01-19 13:00,2\n{more}");
        read(&format!("inverter,from,until,kw\n{rows}"), None).err()
    };
    assert!(file("12:29:59", "").unwrap().contains("none for 1 s"));
    assert!(file("12:29", "").unwrap().contains("none for 60 s"));
    assert_eq!(file("12:20", ""), None);
    assert_eq!(file("12:29", "i1,2027-01-19 12:29,2027-01-19 12:30,none"), None);
}

#[test]
fn rows_that_begin_just_after_the_last_are_refused() {
    let file = |from: &str| {
        let rows = format!("i1,2027-01-19 12:00,2027-01-19 12:30,1\ni1,2027-01-19 {from},2027-01-19 13:00,2");
        read(&format!("inverter,from,until,kw\n{rows}"), None).err()
    };
    assert!(file("12:30:01").unwrap().contains("none for 1 s"));
    assert!(file("12:31").unwrap().contains("none for 60 s"));
    assert_eq!([file("12:30"), file("12:40")], [None, None]);
}

#[test]
fn an_open_quote_swallows_no_row() {
    let with_note = |note: &str| {
        read(&format!("inverter,from,kw,note\ni1,2027-01-19,1,{note}\ni2,2027-01-19,2,\n"), Some("1h"))
            .map(|it| it.0.len())
    };
    assert!(with_note("\"roof").unwrap_err().contains("a.csv:2: a quote is left open"));
    assert_eq!(with_note("\"roof,\nand shed\""), Ok(2));
}

#[test]
fn a_span_of_hours_is_not_taken_for_a_time_with_an_offset() {
    let is_refused = |times: &[&str]| {
        let rows = String::from_iter(times.iter().map(|time| format!("i1,2027-01-19 {time},1\n")));
        read(&format!("inverter,from,kw\n{rows}"), Some("1h")).is_err_and(|error| error.contains("may be a span"))
    };
    let spans: [&[&str]; 6] = [
        &["12:00-12:30"],
        &["06:00 -06:15"],
        &["23:00-24:00"],
        &["23:00-00:00"],
        &["08:00-09:00"],
        &["05:00-06:00", "06:00-07:00"],
    ];
    assert_eq!(spans.map(is_refused), [true; 6]);
    let times: [&[&str]; 4] =
        [&["04:00-06:00", "05:00-06:00"], &["08:00:00-09:00"], &["14:00-03:30"], &["04:00-08:00", "09:00-07:00"]];
    assert_eq!(times.map(is_refused), [false; 4]);
}

/// The start and the length of each row of the first device, in seconds from 2027-01-19 20:00 UTC, and its value.
fn rows(text: &str, zone: Option<TimeZone>, each: Option<&str>) -> Result<Vec<(i64, i64, f64)>, String> {
    let programs = [poletop_language::check("a.rules", PROGRAM).unwrap()];
    let options = Options { zone, each: each.map(|it| it.parse().unwrap()), ..Options::default() };
    let (Upload(all), _) = Upload::read("a.csv", text.as_bytes(), Declared::find(&programs, "envelope")?, options)?;
    Ok(all[0]
        .timetable
        .each_row()
        .map(|it| (it.from - 1_800_388_800, it.until - it.from, it.values[0].to_f64()))
        .collect())
}

#[test]
fn spans_of_hours_are_refused_whatever_the_length_of_a_row() {
    let spans: [&[&str]; 3] = [&["05:00-06:00", "06:00-07:00"], &["05:00 -06:00", "06:00 -07:00"], &["07:00-08:00"]];
    for (times, zone) in spans.into_iter().flat_map(|times| [(times, chicago()), (times, None)]) {
        let lines = String::from_iter(times.iter().map(|time| format!("i1,2027-01-19 {time},1\n")));
        let error = rows(&format!("inverter,from,kw\n{lines}"), zone, Some("30m")).unwrap_err();
        assert!(error.contains("may be a span"), "{error}");
    }
}

#[test]
fn ordinary_exports_are_read() {
    for (text, zone, each) in [
        ("inverter;from;until;kw\ni1;19.01.2027 14:00;19.01.2027 15:00;2,5", chicago(), None),
        ("inverter,Start Time,End Time,kw\ni1,2027-01-19 14:00,2027-01-19 15:00,2.5", chicago(), None),
        ("inverter,valid_from,valid_to,kw\ni1,2027-01-19 14:00,2027-01-19 15:00,2.5", chicago(), None),
        ("inverter,intervalEnd,kw\ni1,2027-01-19 15:00,2.5", chicago(), Some("1h")),
        ("inverter,timestamp,kw\ni1,1800388800,2.5", None, Some("1h")),
        ("inverter,start_utc,end_utc,kw\ni1,2027-01-19 20:00,1800392400000,2.5", None, None),
        ("inverter,MTU (CET/CEST),kw\ni1,19.01.2027 21:00 - 19.01.2027 22:00,2.5", None, None),
        ("inverter,from,kw\ni1,19/01/2027 21:00:00 (CET) - 19/01/2027 22:00:00 (CET),2.5", None, Some("1h")),
        ("inverter,period,kw\ni1,2027-01-19T20:00Z/2027-01-19T21:00Z,2.5", None, None),
        (
            "inverter,from,kw,hour,tz,zone,duration,unit,status\ni1,2027-01-19 14:00,2.5,15,CST,3,60,kW,ok",
            chicago(),
            Some("1h"),
        ),
    ] {
        assert_eq!(rows(text, zone, each), Ok(vec![(0, 3_600, 2.5)]), "{text}");
    }
}

#[test]
fn a_number_whose_comma_or_point_may_group_thousands_is_refused() {
    let read =
        |one, other| rows(&format!("inverter;from;kw\ni1;1800388800;{one}\ni1;1800392400;{other}"), None, Some("1h"));
    for (one, other) in [("1,500", "2"), ("1.500", "2,5"), ("1,500", "2.5"), ("1.500", "2")] {
        assert!(read(one, other).unwrap_err().contains("may group thousands"), "{one} {other}");
    }
    assert_eq!(read("1,500", "2,5").unwrap()[0].2, 1.5);
}

#[test]
fn no_column_that_changes_the_meaning_of_a_row_is_ignored() {
    for (start, column, cell) in [
        ("2027-01-19", "hour_ending", "14"),
        ("2027-01-19", "HE", "HE14"),
        ("2027-01-19", "interval_start", "2027-01-19 14:00"),
        ("2027-01-19", "Settlement Period", "28"),
        ("2027-01-19", "Stunde", "14"),
        ("2027-01-19", "when", "2 PM"),
        ("2027-01-19 00:00", "slot", "14:00-15:00"),
        ("2027-01-19 14:00", "timezone", "UTC"),
        ("2027-01-19 14:00", "utc_offset", "-5"),
        ("2027-01-19 14:00", "duration", "PT30M"),
        ("2027-01-19 14:00", "unit", "MW"),
        ("2027-01-19 14:00", "direction", "Import"),
        ("2027-01-19 14:00", "status", "cancelled"),
        ("2027-01-19", "Generation Hour", "14"),
        ("2027-01-19", "hour", "13-14"),
        ("2027-01-19", "heure", "13h30"),
        ("2027-01-19", "slot", "Q53"),
        ("2027-01-19 14:00", "stop", "2027-01-19 14:15"),
        ("2027-01-19 14:00", "Finish Time", "2027-01-19 18:00"),
        ("2027-01-19 14:00", "unit", "Watt"),
        ("2027-01-19 14:00", "powerUnit", "megawatts"),
        ("2027-01-19 14:00", "Unit of Measurement", "W"),
        ("2027-01-19 14:00", "Event Status", "Cancelled"),
        ("2027-01-19 14:00", "enabled", "f"),
        ("2027-01-19 14:00", "enabled", "0.0"),
        ("2027-01-19 14:00", "enabled", "nein"),
        ("2027-01-19 14:00", "cancelled", "2027-01-18"),
        ("2027-01-19 14:00", "Einheit", "W"),
        ("2027-01-19 14:00", "statut", "annulé"),
        ("2027-01-19 14:00", "status", "annulé"),
        ("2027-01-19 14:00", "unit", "Megavatios"),
        ("2027-01-19 14:00", "run_mode", "test"),
        ("2027-01-19 14:00", "Status Name", "cancelled"),
        ("2027-01-19 14:00", "denoted_in", "W"),
        ("2027-01-19 14:00", "", "MW"),
    ] {
        let error =
            rows(&format!("inverter,from,kw,{column}\ni1,{start},1,{cell}"), chicago(), Some("1h")).unwrap_err();
        assert!(error.contains(&format!("`{cell}` in the column `{column}` would be ignored")), "{error}");
    }
    for (text, why) in [
        ("inverter,from,End Date,End Time,kw\ni1,2027-01-19 14:00,2027-01-20,15:00,1", "would be ignored"),
        ("inverter,from,until,days,kw\ni1,2027-01-19,2027-03-19,Mon-Fri,1", "only on some days"),
        ("inverter,from (UTC),until,kw\ni1,2027-01-19,2027-01-20,1", "in another zone"),
        ("inverter,from,until,kw\ni1,2027011914,2027011915,1", "not a date"),
    ] {
        assert!(rows(text, chicago(), None).unwrap_err().contains(why), "{text}");
    }
}

#[test]
fn a_row_that_ends_with_the_last_minute_of_its_day_or_the_last_date_of_its_month_is_refused_though_others_meet() {
    let error = |until: &str, next: &str| {
        let rows = format!("i1,2027-01-01,2027-01-09,1\ni1,2027-01-09,2027-{until},1\ni1,2027-{next},2027-03-01,2");
        read(&format!("inverter,from,until,kw\n{rows}"), None).err()
    };
    assert!(error("01-19 23:59", "01-20").unwrap().contains("none for 60 s"));
    assert!(error("01-19 11:59:59 PM", "01-20").unwrap().contains("none for 1 s"));
    assert!(error("01-31", "02-01").unwrap().contains("none for 86400 s"));
    assert_eq!(
        [error("01-19 23:59", "01-20 06:00"), error("01-24", "01-25"), error("01-31", "01-31")],
        [None, None, None]
    );
}

#[test]
fn a_time_of_day_in_a_column_of_its_own_is_not_ignored() {
    let error = |row: &str| read(&format!("inverter,start,time,kw\ni1,{row},3"), Some("2h")).err();
    assert!(error("2027-01-19,12:00").unwrap().contains("would be ignored"));
    assert_eq!([error("2027-01-19 12:00,12:00"), error("2027-01-19,2027-01-18 09:00")], [None, None]);
}

#[test]
fn sound_files_that_look_a_little_like_those_mistakes_are_saved() {
    for (text, each) in [
        ("inverter,from,until,kw\ni1,2027-11-07T00:00-05:00,2027-11-08T00:00-06:00,1", None),
        ("inverter,from,until,kw\ni1,2027-11-07 01:00 -05:00,2027-11-07 01:00 -06:00,1", None),
        ("inverter,from,kw\ni1,2027-11-07T00:00-05:00,1\ni1,2027-11-08T00:00-06:00,1", Some("1d")),
        ("inverter,from,kw\ni1,2027-01-19 00:00 -08:00,1", Some("1d")),
        ("inverter,from,until,kw\ni1,2027-06-29,2027-06-30,1\ni1,2027-07-01,2027-07-02,1", None),
        ("inverter,from,until,kw\ni1,2027-06-01,2027-06-30,1\ni1,2027-06-30 06:00,2027-06-30 18:00,1", None),
        ("inverter,from,until,kw,issued,duration\ni1,2027-06-28,2027-06-29,1,14:05,24:00", None),
    ] {
        assert_eq!(read(text, each).err(), None, "{text}");
    }
}

#[test]
fn what_a_header_says_of_its_times_is_understood_or_refused() {
    let read = |header: &str, cells: &str, zone, each| rows(&format!("inverter,{header},kw\ni1,{cells},1"), zone, each);
    for header in ["Timestamp (Hour Ending)", "Start (EST)", "Start Time (in UTC)", "End [UTC] less 1h", "from (MESZ)"]
    {
        let error = read(header, "2027-01-19 14:00", chicago(), Some("1h")).unwrap_err();
        assert!(error.contains(&format!("`{header}` has in brackets")), "{error}");
    }
    for header in ["start_utc,end_local", "Start (local time),End (UTC)"] {
        let error = read(header, "2027-01-19 14:00,2027-01-19 21:00", None, None).unwrap_err();
        assert!(error.contains("may be in another zone"), "{error}");
    }
    for (header, cells, zone) in [
        ("Start (Local),end_local", "2027-01-19 14:00,2027-01-19 15:00", chicago()),
        ("start_local,end_local", "2027-01-19T14:00-06:00,2027-01-19T15:00-06:00", None),
        ("Start (UTC),End (UTC),Price (USD)", "2027-01-19 20:00,2027-01-19 21:00,3", None),
    ] {
        assert_eq!(read(header, cells, zone, None), Ok(vec![(0, 3_600, 1.0)]), "{header}");
    }
}

#[test]
fn a_column_is_passed_over_only_if_it_is_understood_or_the_operator_names_it() {
    let programs = [poletop_language::check("a.rules", PROGRAM).unwrap()];
    let read = |header: &str, cells: &str, ignored: &[&str]| {
        let text = format!("inverter,from,kw,{header}\ni1,2027-01-19 14:00,1,{cells}");
        let ignored = ignored.iter().map(|&it| it.into()).collect();
        let options = Options { zone: chicago(), dates: None, each: "1h".parse().ok(), ignored };
        Upload::read("a.csv", text.as_bytes(), Declared::find(&programs, "envelope").unwrap(), options).map(|it| it.1)
    };
    assert_eq!(
        read("Site Name,note,issued", "Mill,roof,2027-01-19 14:30", &[]).unwrap(),
        "warning: these columns of a.csv are ignored: `Site Name`, `issued`\n"
    );
    assert_eq!(read("Notes,", "roof,", &[]).unwrap(), "");
    let header = "unit,Generating Unit,enabled,cancelled,stop,time_utc,Power Factor";
    let harmless = "kilowatts,G1,1.0,0.0,2027-01-19 15:00,2027-01-19 20:00,0.95";
    assert!(read(header, harmless, &[]).unwrap_err().contains("give --ignore \"Generating Unit\""));
    assert!(read(header, harmless, &["generating unit", "stop", "Power Factor"]).unwrap().contains("`time_utc`"));
    assert!(read("Einheit", "kW", &["Einheiten"]).unwrap_err().contains("there is no such column"));
    assert!(read("note", "", &["kw"]).unwrap_err().contains("is needed"));
}
