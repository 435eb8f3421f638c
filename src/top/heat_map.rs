//! All the partitions in one panel: trouble if there is any, and otherwise how busy they are.

use braidstream_runtime::admin::{ClusterStatus, PartitionStatus, Role};
use ratatui::buffer::Buffer;
use ratatui::layout::Rect;
use ratatui::style::{Color, Style};
use ratatui::text::{Line, Span};
use ratatui::widgets::{Block, Widget};

use super::Sample;

/// Well under the promised 2 s, so that trouble shows before it counts.
pub const LAGGING_MS: u64 = 500;
const SHADES: [&str; 5] = ["·", "░", "▒", "▓", "█"];

/// A cell that stands for several partitions shows the greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Heat {
    /// Records a second: 0 for none, then one more for each factor of 10.
    Busy(usize),
    Moving,
    Lagging,
    NotInStep,
    NoActive,
}

impl Heat {
    /// Each has its own symbol, so that the panel reads without colour.
    fn span(self) -> Span<'static> {
        let (symbol, color) = match self {
            Self::Busy(level) => (SHADES[level.min(SHADES.len() - 1)], Color::Green),
            Self::Moving => (">", Color::Cyan),
            Self::Lagging => ("~", Color::Magenta),
            Self::NotInStep => ("!", Color::Yellow),
            Self::NoActive => ("X", Color::Red),
        };
        Span::styled(symbol, Style::new().fg(color))
    }
}

pub struct HeatMap(pub Vec<Heat>);

impl HeatMap {
    pub fn between(earlier: &Sample, now: &Sample) -> Self {
        let seconds = now.at.duration_since(earlier.at).as_secs_f64().max(0.001);
        let (before, actives) = (actives(&earlier.status), actives(&now.status));
        let heats = now.status.map.partitions().map(|(id, entry)| {
            let Some(active) = actives[usize::from(id)] else { return Heat::NoActive };
            let before = before.get(usize::from(id)).copied().flatten().unwrap_or(active);
            let rate = (active.seqno.saturating_sub(before.seqno) as f64 / seconds).ceil() as u64;
            match active {
                _ if entry.is_moving() => Heat::Moving,
                PartitionStatus { in_step: false, .. } => Heat::NotInStep,
                PartitionStatus { lag_ms: LAGGING_MS.., .. } => Heat::Lagging,
                _ => Heat::Busy(rate.checked_ilog10().map_or(0, |digits| digits as usize + 1)),
            }
        });
        Self(heats.collect())
    }
}

/// By partition, what its active said, if the map's active answered.
fn actives(status: &ClusterStatus) -> Vec<Option<&PartitionStatus>> {
    let mut actives = vec![None; status.partitions];
    for node in &status.nodes {
        for copy in node.partitions.iter().filter(|copy| copy.role == Role::Active) {
            let entry = status.map.partition(copy.partition);
            if entry.is_some_and(|entry| entry.active() == Some(node.id)) {
                actives[usize::from(copy.partition)] = Some(copy);
            }
        }
    }
    actives
}

fn legend() -> Line<'static> {
    let entries = [
        (Heat::Busy(0), "idle"),
        (Heat::Busy(1), "1+"),
        (Heat::Busy(2), "10+"),
        (Heat::Busy(3), "100+"),
        (Heat::Busy(4), "1000+/s"),
        (Heat::Moving, "move"),
        (Heat::Lagging, "lag"),
        (Heat::NotInStep, "not in step"),
        (Heat::NoActive, "no active"),
    ];
    let spans = entries.map(|(heat, name)| [" ".into(), heat.span(), format!(" {name} ").into()]);
    Line::from_iter(spans.into_iter().flatten())
}

impl Widget for &HeatMap {
    fn render(self, area: Rect, buffer: &mut Buffer) {
        let block = Block::bordered().title_bottom(legend());
        let inner = block.inner(area);
        let per_cell = self.0.len().div_ceil(inner.area().max(1) as usize).max(1);
        block.title(format!(" partitions, {per_cell} to a cell ")).render(area, buffer);
        for (position, partitions) in inner.positions().zip(self.0.chunks(per_cell)) {
            let heat = partitions.iter().max().expect("chunks are not empty");
            buffer.set_span(position.x, position.y, &heat.span(), 1);
        }
    }
}
