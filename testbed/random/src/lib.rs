//! Random grids, valid programs, readings and fact changes. The same seed always gives the same one.
//!
//! ```
//! let world = poletop_random::World::new(7);
//! let program = poletop_language::check("random.rules", &world.program(7)).unwrap();
//! let model = poletop_language::Model::bind(&program, world.grid()).unwrap();
//! let readings = poletop_language::Readings::bind(&program, &model, &world.readings(1)).unwrap();
//! ```

mod dice;
mod facts;
mod program;
mod readings;
mod schema;
mod survey;
mod world;

pub use facts::FactChange;
pub use program::deployable;
pub use readings::with_states;
pub use survey::Survey;
pub use world::{Shape, World};
