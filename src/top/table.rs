//! Tables that fit their contents to the screen.

use std::ops::Range;

use ratatui::layout::Rect;
use ratatui::style::{Color, Stylize};
use ratatui::text::Line;
use ratatui::widgets::{Row, Table};

const COLUMN_GAP: u16 = 2;
const BORDERS: u16 = 2;

/// Columns as wide as their contents. Those of `numbers` are aligned right, and are left out if
/// they do not fit, since a clipped number would mislead. A text is clipped, and says so.
pub fn table(
    columns: &[&str],
    numbers: Range<usize>,
    rows: Vec<(Vec<String>, Color)>,
    area: Rect,
) -> Table<'static> {
    let mut room = area.width.saturating_sub(BORDERS) + COLUMN_GAP;
    let widths: Vec<_> = (0..columns.len())
        .map_while(|index| {
            let cells = rows.iter().filter_map(|(cells, _)| cells.get(index)).map(String::len);
            let mut width = cells.fold(columns[index].len(), usize::max) as u16;
            if !numbers.contains(&index) {
                width = width.min(room.saturating_sub(COLUMN_GAP)).max(1);
            }
            room = room.checked_sub(width + COLUMN_GAP)?;
            Some(width)
        })
        .collect();
    let row = |cells: Vec<String>| {
        Row::new(cells.into_iter().zip(&widths).enumerate().map(|(index, (text, &width))| {
            let line = Line::from(clip(text, width.into()));
            if numbers.contains(&index) { line.right_aligned() } else { line }
        }))
    };
    let header = row(columns.iter().map(ToString::to_string).collect()).bold();
    let rows = rows.into_iter().map(|(cells, color)| row(cells).fg(color));
    Table::new(rows, widths.iter().copied()).header(header).column_spacing(COLUMN_GAP)
}

fn clip(text: String, width: usize) -> String {
    if text.len() <= width { text } else { text.chars().take(width - 1).chain(['…']).collect() }
}
