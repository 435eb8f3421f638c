//! The two plots, as SVG.

use std::collections::BTreeMap;

use anyhow::Result;
use plotters::coord::Shift;
use plotters::coord::types::RangedCoordf64;
use plotters::prelude::*;

use super::Contender;
use super::results::{Results, Run, median};
use crate::options::WorkloadName;

const WIDTH: u32 = 900;
const CURVE_HEIGHT: u32 = 520;
const TIMELINE_ROW_HEIGHT: u32 = 290;
const TEXT: (&str, u32) = ("sans-serif", 15);
const TITLE: (&str, u32) = ("sans-serif", 19);
const GRID: RGBColor = RGBColor(228, 228, 228);
const NOTE: RGBColor = RGBColor(90, 90, 90);
/// The log axis reaches at least from here to past the bound.
const LOWEST_MS: f64 = 1.0;

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;
type Chart<'a, 'b, Y> = ChartContext<'a, SVGBackend<'b>, Cartesian2d<RangedCoordf64, Y>>;

/// A dot for each run, and a line through each rate's medians.
pub(super) fn throughput_against_p99(results: &Results) -> Result<String> {
    let counts_all = results.workload == WorkloadName::MostlyReads;
    let point = |run: &Run| {
        let rate = if counts_all { run.report.answers_per_s } else { run.report.writes_per_s };
        (rate, run.report.total.p99_ms)
    };
    let right = highest(results.runs.iter().map(|run| point(run).0)) * 1.08;
    let bound = f64::from(results.p99_bound_ms);
    let waits = wait_axis(results.runs.iter().map(|run| point(run).1), bound);
    svg(CURVE_HEIGHT, |area| {
        let title = format!("Throughput against p99: {}", results.workload_name());
        let mut chart = frame(area, &title).build_cartesian_2d(0.0..right, waits.log_scale())?;
        let unit = if counts_all { "requests a second" } else { "durable writes a second" };
        draw_axes(&mut chart, unit, "p99 (ms)")?;
        draw_rule(&mut chart, [(0.0, bound), (right, bound)], &format!("{bound} ms"), (6, -17))?;
        for &contender in results.versions.keys() {
            let color = color(contender);
            let mut by_rate: BTreeMap<u64, (Vec<f64>, Vec<f64>)> = BTreeMap::new();
            for run in results.runs_of(contender) {
                by_rate.entry(run.rate).or_default().extend([point(run)]);
            }
            let medians = by_rate.into_values().map(|(xs, ys)| (median(xs), median(ys)));
            chart
                .draw_series(LineSeries::new(medians, color.stroke_width(2)))?
                .label(format!("{contender:?}"))
                .legend(move |(x, y)| Circle::new((x + 10, y), 5, color.filled()));
            let dot = |run| Circle::new(point(run), 4, color.filled());
            chart.draw_series(results.runs_of(contender).map(dot))?;
        }
        let mut legend = chart.configure_series_labels();
        legend.position(SeriesLabelPosition::LowerRight).label_font(TEXT);
        Ok(legend.background_style(WHITE).border_style(GRID).draw()?)
    })
}

/// A row for each contender, on shared scales. Of several runs, it shows the one with the worst p99.
pub(super) fn timeline(results: &Results) -> Result<String> {
    let worst = |&contender: &Contender| {
        let by_p99 = |a: &&Run, b: &&Run| a.report.total.p99_ms.total_cmp(&b.report.total.p99_ms);
        results.runs_of(contender).max_by(by_p99)
    };
    let runs: Vec<_> = results.versions.keys().filter_map(worst).collect();
    let seconds = || runs.iter().flat_map(|run| &run.report.timeline);
    let right = highest(seconds().map(|second| second.second.into()));
    let top = highest(seconds().map(|second| second.figures.writes as f64)) * 1.25;
    let bound = f64::from(results.p99_bound_ms);
    let waits = wait_axis(seconds().map(|second| second.figures.p99_ms), bound);
    svg(TIMELINE_ROW_HEIGHT * runs.len() as u32, |area| {
        for (run, row) in runs.iter().zip(area.split_evenly((runs.len(), 1))) {
            let (left_area, right_area) = row.split_horizontally(WIDTH / 2);
            let title = format!("{:?} at {} writes/s", run.contender, short(&(run.rate as f64)));
            let mut chart = frame(&left_area, &title).build_cartesian_2d(0.0..right, 0.0..top)?;
            draw_axes(&mut chart, "seconds", "writes in each second")?;
            draw_run(&mut chart, run, |figures| Some(figures.writes as f64))?;

            let title = format!("{:?}: p99 of each second", run.contender);
            let mut chart = frame(&right_area, &title)
                .build_cartesian_2d(0.0..right, waits.clone().log_scale())?;
            draw_axes(&mut chart, "seconds", "p99 (ms)")?;
            draw_rule(
                &mut chart,
                [(0.0, bound), (right, bound)],
                &format!("{bound} ms"),
                (4, -15),
            )?;
            draw_run(&mut chart, run, |figures| figures.has_waits().then_some(figures.p99_ms))?;
        }
        Ok(())
    })
}

fn svg(height: u32, draw: impl FnOnce(&Area) -> Result<()>) -> Result<String> {
    let mut text = String::new();
    let area = SVGBackend::with_string(&mut text, (WIDTH, height)).into_drawing_area();
    area.fill(&WHITE)?;
    draw(&area)?;
    area.present()?;
    drop(area);
    Ok(text)
}

fn frame<'a, 'b, 'c>(area: &'a Area<'c>, title: &str) -> ChartBuilder<'a, 'b, SVGBackend<'c>> {
    let mut builder = ChartBuilder::on(area);
    builder.caption(title, TITLE).margin(14).x_label_area_size(44).y_label_area_size(62);
    builder
}

fn draw_axes<Y>(chart: &mut Chart<Y>, x_name: &str, y_name: &str) -> Result<()>
where
    Y: Ranged<ValueType = f64> + plotters::coord::ranged1d::ValueFormatter<f64>,
{
    let mut mesh = chart.configure_mesh();
    mesh.light_line_style(TRANSPARENT).max_light_lines(0).bold_line_style(GRID).label_style(TEXT);
    mesh.x_desc(x_name).y_desc(y_name).x_label_formatter(&short).y_label_formatter(&short);
    Ok(mesh.y_labels(8).draw()?)
}

/// A thin line, named near its first end.
fn draw_rule<Y: Ranged<ValueType = f64>>(
    chart: &mut Chart<Y>,
    ends: [(f64, f64); 2],
    name: &str,
    offset: (i32, i32),
) -> Result<()> {
    chart.draw_series(DashedLineSeries::new(ends, 4, 4, NOTE.into()))?;
    let label = Text::new(name.to_owned(), offset, TEXT.into_font().color(&NOTE));
    chart.draw_series([EmptyElement::at(ends[0]) + label])?;
    Ok(())
}

fn draw_run<Y: Ranged<ValueType = f64>>(
    chart: &mut Chart<Y>,
    run: &Run,
    value: impl Fn(&crate::Figures) -> Option<f64>,
) -> Result<()> {
    let heights = chart.y_range();
    for (index, event) in run.events.iter().enumerate() {
        let ends = [(event.at_s, heights.end), (event.at_s, heights.start)];
        draw_rule(chart, ends, event.what, (3, 2 + 14 * (index as i32 % 2)))?;
    }
    let seconds = run.report.timeline.iter();
    let points = seconds
        .filter_map(|second| Some((f64::from(second.second) - 0.5, value(&second.figures)?)));
    chart.draw_series(LineSeries::new(points, color(run.contender).stroke_width(2)))?;
    Ok(())
}

/// Whole powers of ten around the waits.
fn wait_axis(waits_ms: impl Iterator<Item = f64>, bound_ms: f64) -> std::ops::Range<f64> {
    let (low, high) = waits_ms
        .filter(|&wait| wait > 0.0)
        .fold((LOWEST_MS, bound_ms * 2.0), |(low, high), wait| (low.min(wait), high.max(wait)));
    10f64.powf(low.log10().floor())..10f64.powf((high * 1.5).log10().ceil())
}

fn highest(values: impl Iterator<Item = f64>) -> f64 {
    values.fold(1.0, f64::max)
}

fn short(number: &f64) -> String {
    let (scaled, suffix) = match *number {
        1e6.. => (number / 1e6, "M"),
        1e4.. => (number / 1e3, "k"),
        _ => (*number, ""),
    };
    format!("{}{suffix}", (scaled * 100.0).round() / 100.0)
}

fn color(contender: Contender) -> RGBColor {
    match contender {
        Contender::Braidstream => RGBColor(0, 114, 178),
        Contender::Baseline => RGBColor(120, 120, 120),
        Contender::Valkey => RGBColor(213, 94, 0),
    }
}
