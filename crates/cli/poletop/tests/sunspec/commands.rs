//! A `hold` command to a switch that cannot be read back, through a restart of its gateway.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

use crate::rig::Rig;

const MAP: &str = "output.pulse = { address = 0, read_back = false }\noutput.level = { address = 1 }\n";
const RULES: &str = "
table  bus(id; controller)   at controller.
output pulse(bus; n: number) at bus hold.
output level(bus; n: number) at bus.
failsafe level(B, 0) if bus(B, _).
level(B, 5) if bus(B, _).
pulse(B, 1) if bus(B, _).
";

/// Every value that each of the two registers has been written.
type Written = Arc<Mutex<[Vec<u8>; 2]>>;

/// Answers Modbus TCP requests for one register each.
fn serve(mut link: TcpStream, written: &Written) -> std::io::Result<()> {
    loop {
        let mut head = [0; 7];
        link.read_exact(&mut head)?;
        let mut request = vec![0; usize::from(head[5]) - 1];
        link.read_exact(&mut request)?;
        let register = &mut written.lock().unwrap()[usize::from(request[2])];
        let answer = if request[0] == 3 {
            vec![3, 2, 0, register.last().copied().unwrap_or(0)]
        } else {
            register.extend(request.last());
            request[..5].to_vec()
        };
        head[5] = answer.len() as u8 + 1;
        link.write_all(&[&head[..], &answer].concat())?;
    }
}

fn deploy(rig: &Rig, rules: &str) {
    rig.write("program.rules", rules);
    rig.run(&["deploy", "program.rules", "--grid", "cluster/grid", "--yes"]);
}

#[test]
fn a_gateway_that_is_restarted_does_not_send_a_command_again() {
    let (listener, written) = (TcpListener::bind("127.0.0.1:0").unwrap(), Written::default());
    let (address, theirs) = (listener.local_addr().unwrap(), written.clone());
    std::thread::spawn(move || listener.incoming().flatten().for_each(|link| _ = serve(link, &theirs)));
    let has = |register: usize, value| written.lock().unwrap()[register].last() == Some(&value);

    let mut rig = Rig::new("i1=fine", &["s1", "s2"], &["bus/b1"]);
    rig.write("grid/bus.csv", &format!("id,controller,modbus,modbus_map\nb1,s1,{address},switch.toml\n"));
    rig.write("cluster/gateways/bus/b1/switch.toml", MAP);
    rig.init();
    ["s1", "s2", "bus/b1"].into_iter().for_each(|node| rig.start(node));
    deploy(&rig, RULES);
    rig.wait_until(|_| has(0, 1) && has(1, 5));

    rig.stop("bus/b1");
    rig.wait_until(|_| has(1, 0));
    rig.start("bus/b1");
    // One answer has both commands.
    rig.wait_until(|_| has(1, 5));
    deploy(&rig, &RULES.replace("pulse(B, 1)", "pulse(B, 2)"));
    rig.wait_until(|_| has(0, 2));
    assert_eq!(written.lock().unwrap()[0], [1, 2]);
}
