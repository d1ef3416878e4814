//! Prints a seed's program, and saves its grid and readings: `cargo run -p poletop-random --example show SEED [DIR]`.

use std::error::Error;
use std::path::PathBuf;

use poletop_random::World;

fn main() -> Result<(), Box<dyn Error>> {
    let seed = std::env::args().nth(1).ok_or("usage: show SEED [DIR]")?.parse()?;
    let world = World::new(seed);
    let program = world.program(seed);
    println!("{program}// {:?}", world.survey(&program, seed + 1));
    if let Some(folder) = std::env::args().nth(2).map(PathBuf::from) {
        world.grid().save(&folder.join("grid"))?;
        world.readings(seed).save(&folder.join("readings"))?;
        std::fs::write(folder.join("program.rules"), program)?;
    }
    Ok(())
}
