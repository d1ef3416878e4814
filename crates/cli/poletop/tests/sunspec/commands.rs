//! A switch whose `hold` commands cannot be read back, through crashes, moves and its removal.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use crate::rig::{PATIENCE, Rig};

const MAP: &str = "output.pulse = { address = 0, read_back = false }\noutput.level = { address = 1 }\n";
const RULES: &str = "
table  bus(id; controller)      at controller.
table  switch(id; bus)          at bus.
fact   wanted(switch; n: number) at switch.
output pulse(switch; n: number) at switch hold.
output level(switch; n: number) at switch.
failsafe level(S, 0) if switch(S, _).
level(S, 5) if switch(S, _).
pulse(S, N) if wanted(S, N).
";
const PULSE: usize = 0;
const LEVEL: usize = 1;
const FIRST: &str = "bus/b1";
const SECOND: &str = "bus/b2";

/// It answers Modbus TCP requests for one register each.
#[derive(Default)]
struct Switch {
    address: String,
    /// Every value that each of the two registers has been written.
    written: Mutex<[Vec<u8>; 2]>,
    /// It carries out pulses, and does not answer them.
    is_mute: AtomicBool,
}

impl Switch {
    fn start() -> Arc<Switch> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let switch = Arc::new(Switch { address: listener.local_addr().unwrap().to_string(), ..Switch::default() });
        let theirs = switch.clone();
        std::thread::spawn(move || {
            for link in listener.incoming().flatten() {
                let switch = theirs.clone();
                std::thread::spawn(move || switch.serve(link));
            }
        });
        switch
    }

    fn serve(&self, mut link: TcpStream) -> std::io::Result<()> {
        loop {
            let mut head = [0; 7];
            link.read_exact(&mut head)?;
            let mut request = vec![0; usize::from(head[5]) - 1];
            link.read_exact(&mut request)?;
            let at = usize::from(request[2]);
            let register = &mut self.written.lock().unwrap()[at];
            let answer = if request[0] == 3 {
                vec![3, 2, 0, register.last().copied().unwrap_or(0)]
            } else {
                register.extend(request.last());
                if at == PULSE && self.is_mute.load(Ordering::Relaxed) {
                    continue;
                }
                request[..5].to_vec()
            };
            head[5] = answer.len() as u8 + 1;
            link.write_all(&[&head[..], &answer].concat())?;
        }
    }

    fn written(&self, register: usize) -> Vec<u8> {
        self.written.lock().unwrap()[register].clone()
    }

    fn has(&self, register: usize, value: u8) -> bool {
        self.written(register).last() == Some(&value)
    }
}

/// Each bus has a spare switch with no equipment, so that it has a gateway.
fn place(rig: &Rig, switch: &Switch, bus: &str) {
    let row = format!("w,{bus},{},switch.toml", switch.address);
    rig.write("grid/switch.csv", &format!("id,bus,modbus,modbus_map\n{row}\nspare1,b1,,\nspare2,b2,,\n"));
    rig.init();
}

fn deploy(rig: &Rig) {
    rig.run(&["deploy", "program.rules", "--grid", "cluster/grid", "--yes"]);
}

fn want(rig: &Rig, pulse: u8) {
    rig.run(&["put", "wanted", "switch=w", &format!("n={pulse}")]);
}

/// The switch has had its first command, which is 1.
fn commanded() -> (Rig, Arc<Switch>) {
    let (mut rig, switch) = (Rig::new("i1=fine", &["s1", "s2"], &[FIRST, SECOND]), Switch::start());
    rig.write("grid/bus.csv", "id,controller\nb1,s1\nb2,s1\n");
    rig.write("program.rules", RULES);
    [FIRST, SECOND].iter().for_each(|it| rig.write(&format!("cluster/gateways/{it}/switch.toml"), MAP));
    place(&rig, &switch, "b1");
    ["s1", "s2", FIRST, SECOND].into_iter().for_each(|node| rig.start(node));
    deploy(&rig);
    want(&rig, 1);
    rig.wait_until(|_| switch.has(PULSE, 1) && switch.has(LEVEL, 5));
    (rig, switch)
}

/// Until `status` has an alarm for this pulse, or for none.
#[track_caller]
fn await_alarm(rig: &Rig, pulse: Option<u8>) {
    let (alarm, start) = ("switch/w may or may not have had its command pulse = ", std::time::Instant::now());
    let shown = || rig.status().split_once(alarm).map(|(_, rest)| rest.as_bytes()[0] - b'0');
    while shown() != pulse {
        assert!(start.elapsed() < PATIENCE, "it never came: {}", rig.status());
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
}

#[test]
fn a_gateway_that_is_restarted_does_not_send_a_command_again() {
    let (mut rig, switch) = commanded();
    rig.stop(FIRST);
    rig.wait_until(|_| switch.has(LEVEL, 0));
    rig.start(FIRST);
    // One answer has both commands.
    rig.wait_until(|_| switch.has(LEVEL, 5));
    want(&rig, 2);
    rig.wait_until(|_| switch.has(PULSE, 2));
    assert_eq!(switch.written(PULSE), [1, 2]);
}

#[test]
fn a_command_that_a_crash_or_a_lost_disk_leaves_in_doubt_has_an_alarm_and_is_sent_only_for_an_operator() {
    let (mut rig, switch) = commanded();
    switch.is_mute.store(true, Ordering::Relaxed);
    want(&rig, 2);
    rig.wait_until(|_| switch.has(PULSE, 2));
    rig.kill(FIRST);
    switch.is_mute.store(false, Ordering::Relaxed);
    rig.start(FIRST);
    await_alarm(&rig, Some(2));
    rig.run(&["command", "dismiss", "switch/w", "pulse"]);
    await_alarm(&rig, None);

    rig.kill(FIRST);
    rig.empty_disk(FIRST);
    want(&rig, 3);
    rig.start(FIRST);
    await_alarm(&rig, Some(3));
    assert_eq!(switch.written(PULSE), [1, 2]);
    rig.run(&["command", "send", "switch/w", "pulse"]);
    rig.wait_until(|_| switch.has(PULSE, 3));
    want(&rig, 4);
    rig.wait_until(|_| switch.has(PULSE, 4));
    await_alarm(&rig, None);
    assert_eq!(switch.written(PULSE), [1, 2, 3, 4]);
}

#[test]
fn a_switch_that_has_another_address_after_a_move_has_an_alarm_and_is_sent_its_command_for_an_operator() {
    let ((mut rig, moved), replacement) = (commanded(), Switch::start());
    place(&rig, &replacement, "b2");
    deploy(&rig);
    await_alarm(&rig, Some(1));
    assert!(replacement.written(PULSE).is_empty());
    rig.run(&["command", "send", "switch/w", "pulse"]);
    rig.wait_until(|_| replacement.has(PULSE, 1));
    await_alarm(&rig, None);
    assert_eq!([moved.written(PULSE), replacement.written(PULSE)], [[1]; 2]);
}

#[test]
fn equipment_that_is_removed_while_its_gateway_is_down_gets_its_failsafe() {
    let (mut rig, switch) = commanded();
    let list = rig.layout.gateway_config(FIRST).with_file_name("data").join("equipment.toml");
    let is_listed = || std::fs::read_to_string(&list).is_ok_and(|text| text.contains("switch/w"));
    rig.wait_until(|_| is_listed());
    rig.kill(FIRST);
    rig.run(&["delete", "wanted", "switch=w", "n=1"]);
    rig.write("grid/switch.csv", "id,bus\nspare1,b1\nspare2,b2\n");
    rig.init();
    deploy(&rig);
    rig.start(FIRST);
    rig.wait_until(|_| switch.has(LEVEL, 0) && !is_listed());
    assert_eq!(switch.written(PULSE), [1]);
}
