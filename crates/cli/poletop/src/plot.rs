//! Draws the highest voltage and the inverters' power through one run, or through several to compare them, as SVG.

use std::collections::BTreeSet;
use std::ops::Range;

use plotters::coord::Shift;
use plotters::prelude::*;
use poletop_language::Number;
use poletop_plant::Facts;
use poletop_record::{Moment, Record, Report};
use poletop_scenario::cells;

const WIDTH: u32 = 900;
const PANEL_HEIGHT: u32 = 250;
/// From Okabe and Ito's set, which colour-blind readers can tell apart.
const COLOURS: [RGBColor; 5] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
];
const GREY: RGBColor = RGBColor(110, 110, 110);

/// One run, under the name of its program.
pub struct Run {
    pub name: String,
    pub report: Report,
    /// Every voltage limit that some feeder had at some time.
    limits: BTreeSet<Number>,
}

impl Run {
    pub fn new(record: &Record, report: Report) -> Run {
        let name = record.revisions.values().next().map(|saved| saved.program.name.clone()).unwrap_or_default();
        let limits = record.revisions.values().flat_map(|saved| {
            let facts = Facts::of(&saved.grid);
            cells(&saved.grid, "feeder", ["id"]).into_iter().map(move |[feeder]| facts.ceiling_pu(feeder))
        });
        Run { name, report, limits: limits.collect() }
    }

    fn points(&self, value: fn(&Moment) -> f64) -> Points {
        let middles = (0..).map(|index| (f64::from(index) + 0.5) * self.report.moment_s);
        middles.zip(self.report.course.iter().map(value)).collect()
    }
}

type Points = Vec<(f64, f64)>;

struct Panel {
    title: &'static str,
    value: fn(&Moment) -> f64,
    /// What the runs are measured against, each with its label. They are drawn dashed.
    guides: Vec<(String, Points)>,
    /// The least that the vertical axis spans, so that a steady value is not blown up into noise.
    least_span: f64,
}

/// The first run gives the limits and the sun, which all of them share.
pub fn svg(runs: &[Run]) -> anyhow::Result<String> {
    let first = &runs[0];
    anyhow::ensure!(!first.report.course.is_empty(), "there is nothing to plot: no feeder's physics ran");
    let level = |pu: f64| (format!("limit, {pu}"), vec![(0.0, pu), (first.report.seconds, pu)]);
    let limits = [first.limits.first(), first.limits.last().filter(|_| first.limits.len() > 1)];
    let limits = limits.into_iter().flatten().map(|pu| level(pu.to_f64())).collect();
    let sun = vec![("available".to_owned(), first.points(|moment| moment.available_w as f64 / 1000.0))];
    let mut panels = vec![
        Panel { title: "Highest voltage, per unit", value: |it| it.highest_pu, guides: limits, least_span: 0.01 },
        Panel { title: "Solar output, kW", value: |it| it.output_w as f64 / 1000.0, guides: sun, least_span: 1.0 },
    ];
    if runs.iter().flat_map(|run| &run.report.course).any(|moment| moment.output_var != 0) {
        let value = |moment: &Moment| moment.output_var as f64 / 1000.0;
        panels.push(Panel { title: "Reactive power, kvar", value, guides: Vec::new(), least_span: 1.0 });
    }

    let mut svg = String::new();
    {
        let page = SVGBackend::with_string(&mut svg, (WIDTH, PANEL_HEIGHT * panels.len() as u32)).into_drawing_area();
        page.fill(&WHITE)?;
        for (panel, area) in panels.iter().zip(page.split_evenly((panels.len(), 1))) {
            panel.draw(&area, runs)?;
        }
        page.present()?;
    }
    Ok(svg)
}

impl Panel {
    fn draw(&self, area: &DrawingArea<SVGBackend, Shift>, runs: &[Run]) -> anyhow::Result<()> {
        let lines: Vec<_> = runs.iter().map(|run| (run.name.clone(), run.points(self.value))).collect();
        let values = lines.iter().chain(&self.guides).flat_map(|(_, points)| points).map(|(_, value)| *value);
        let (plot, key) = area.split_horizontally(WIDTH - 200);
        let mut chart = ChartBuilder::on(&plot)
            .caption(self.title, ("sans-serif", 18))
            .margin(10)
            .x_label_area_size(22)
            .y_label_area_size(64)
            .build_cartesian_2d(0.0..runs[0].report.seconds, self.span(values))?;
        let mut mesh = chart.configure_mesh();
        mesh.max_light_lines(0).bold_line_style(GREY.mix(0.15)).label_style(("sans-serif", 15)).y_labels(8);
        let plain = |number: &f64| ((number * 1e6).round() / 1e6 + 0.0).to_string();
        mesh.x_label_formatter(&|seconds| plain(seconds) + " s").y_label_formatter(&plain).draw()?;

        let colours = COLOURS.iter().cycle().map(|colour| (colour.stroke_width(2), false));
        let guides = self.guides.iter().map(|guide| (guide, (GREY.stroke_width(1), true)));
        for (((label, points), (style, is_dashed)), row) in lines.iter().zip(colours).chain(guides).zip(0..) {
            let (y, points) = (50 + 20 * row, points.iter().copied());
            if is_dashed {
                chart.draw_series(DashedLineSeries::new(points, 5, 4, style))?;
                key.draw(&plotters::element::DashedPathElement::new([(0, y), (23, y)], 5, 4, style))?;
            } else {
                chart.draw_series(LineSeries::new(points, style))?;
                key.draw(&PathElement::new([(0, y), (23, y)], style))?;
            }
            key.draw(&Text::new(label.as_str(), (29, y - 5), ("sans-serif", 15)))?;
        }
        Ok(())
    }

    fn span(&self, values: impl Iterator<Item = f64>) -> Range<f64> {
        let (low, high) = values.fold((f64::MAX, f64::MIN), |(low, high), value| (low.min(value), high.max(value)));
        let margin = 0.05 * (high - low) + (self.least_span - (high - low)).max(0.0) / 2.0;
        low - margin..high + margin
    }
}
