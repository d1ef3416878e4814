//! Generated grids under the real programs, run centrally.

use poletop_lakeshore::{Size, generate};
use poletop_language::Value;
use poletop_plant::Plant;
use poletop_reference::Reference;
use poletop_scenario::Quantity;

use crate::rig::{Rig, event, scenario, step};

fn feeders_over(plant: &Plant) -> usize {
    plant.progress().feeders.iter().filter(|feeder| feeder.peak_pu > 1.05).count()
}

#[test]
fn half_of_lakeshore_goes_over_in_full_sun_and_none_in_weak_sun() {
    let grid = generate(Size::of(1_000), 1).unwrap();
    let [weak, full] = [0.3, 1.0].map(|sun| Plant::new(&scenario("curtail", grid.clone(), sun)).unwrap());
    assert_eq!(feeders_over(&weak), 0);
    assert!((230..290).contains(&feeders_over(&full)));
    assert!(full.progress().feeders[0].peak_pu > 1.055, "the largest must go over");
}

#[test]
fn curtailment_clears_every_feeder_and_holds_it_just_under_the_limit() {
    let mut scenario = scenario("curtail", generate(Size::of(110), 2).unwrap(), 0.3);
    scenario.events.push(event(1.0, step(Quantity::Sun, 1.0)));
    let mut rig = Rig::new(&scenario);
    rig.control_until(&scenario, 6.0);
    for second in 7..15 {
        rig.control_until(&scenario, second.into());
        assert_eq!(feeders_over(&rig.plant), 0, "at second {second}");
    }
    let feeders = rig.plant.progress().feeders;
    let cut: Vec<_> = feeders.iter().filter(|feeder| feeder.output_kw < 0.99 * feeder.available_kw).collect();
    assert!(cut.len() > 15 && cut.iter().all(|feeder| feeder.peak_pu > 1.045));
    let episodes = rig.finish(15.0).episodes;
    assert!(episodes.len() > 15 && episodes.iter().all(|episode| episode.end.is_some()));
}

#[test]
fn every_nested_rating_binds_in_full_sun_and_none_in_weak_sun() {
    let grid = generate(Size::of(30), 3).unwrap();
    for (sun, shares) in [(0.3, 0.0..0.7), (1.0, 0.98..1.02)] {
        let scenario = scenario("thermal", grid.clone(), sun);
        let mut rig = Rig::new(&scenario);
        rig.control_until(&scenario, 10.0);

        let program = poletop_language::check("", &scenario.program.text).unwrap();
        let model = poletop_language::Model::bind(&program, &grid).unwrap();
        let reference = Reference::prepare(&program, &model).unwrap();
        let run = reference.evaluate(&rig.readings);
        let [carried, ratings] = ["carried", "rating"].map(|name| run.rows(program.relation_named(name).unwrap()));
        assert!(ratings.len() > 2 * grid.sheets["feeder"].row_count());
        for (carried, rating) in carried.iter().zip(&ratings) {
            let (Value::Number(kw), Value::Number(most)) = (&carried[1], &rating[1]) else { panic!("not numbers") };
            assert!(shares.contains(&(kw.to_f64() / most.to_f64())), "{carried:?} under {rating:?}");
        }
    }
}
