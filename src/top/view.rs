//! The screen: a headline, the nodes, the chosen node's links, the partitions and the moves.

use anyhow::Result;
use braidstream_runtime::admin::{LinkStatus, NodeState, NodeStatus};
use ratatui::Frame;
use ratatui::layout::{Constraint, Layout, Rect};
use ratatui::style::{Color, Style, Stylize};
use ratatui::text::Line;
use ratatui::widgets::{Block, LineGauge, Paragraph, Row, Table, TableState};

use super::Sample;
use super::heat_map::{HeatMap, LAGGING_MS};
use crate::status::{NODE_COLUMNS, TEXT_COLUMNS, headline, node_cells, notes};
use crate::terminal::bytes;

const LINK_COLUMNS: [&str; 8] =
    ["peer", "state", "streams in", "streams out", "received/s", "sent/s", "credit", "lag ms"];
const COLUMN_GAP: u16 = 2;
const BORDERS: u16 = 2;
const NOTE_LINES: u16 = 3;
/// The border and the header.
const TABLE_TRIM: usize = 3;

pub struct View {
    now: Sample,
    earlier: Option<Sample>,
    heat_map: HeatMap,
    /// Why the latest asking failed, if it did.
    error: Option<String>,
    selected: usize,
}

impl View {
    pub fn new(now: Sample) -> Self {
        let heat_map = HeatMap::between(&now, &now);
        Self { now, earlier: None, heat_map, error: None, selected: 0 }
    }

    pub fn update(&mut self, sample: Result<Sample>) {
        self.error = sample.as_ref().err().map(|error| format!("{error:#}"));
        if let Ok(sample) = sample {
            self.heat_map = HeatMap::between(&self.now, &sample);
            self.earlier = Some(std::mem::replace(&mut self.now, sample));
            self.select(0);
        }
    }

    pub fn select(&mut self, step: isize) {
        let last = self.now.status.nodes.len().saturating_sub(1);
        self.selected = self.selected.saturating_add_signed(step).min(last);
    }

    pub fn draw(&self, frame: &mut Frame) {
        let nodes = &self.now.status.nodes;
        let most_links = nodes.iter().map(|node| node.links.len()).max().unwrap_or(0);
        let height = usize::from(frame.area().height);
        let rows = |count: usize, limit| Constraint::Length((count + TABLE_TRIM).min(limit) as u16);
        let [top, node_area, link_area, heat_area, move_area, note_area] = Layout::vertical([
            Constraint::Length(1),
            rows(nodes.len(), height * 2 / 5),
            rows(most_links, height / 4),
            Constraint::Fill(1),
            Constraint::Length(1),
            Constraint::Length(NOTE_LINES),
        ])
        .areas(frame.area());
        frame.render_widget(self.headline(), top);
        self.draw_nodes(frame, node_area);
        if let Some(node) = nodes.get(self.selected) {
            frame.render_widget(self.links_of(node, link_area), link_area);
        }
        frame.render_widget(&self.heat_map, heat_area);
        frame.render_widget(self.moves(), move_area);
        let notes = notes(&self.now.status).into_iter().map(Line::from);
        frame.render_widget(Paragraph::new(Vec::from_iter(notes)).yellow(), note_area);
    }

    fn headline(&self) -> Line<'static> {
        if let Some(error) = &self.error {
            let seconds = self.now.at.elapsed().as_secs();
            return Line::from(format!("NO ANSWER for {seconds} s: {error}")).red().bold();
        }
        let status = &self.now.status;
        let writes: u64 = status.nodes.iter().map(|node| self.writes_per_second(node)).sum();
        let color = if status.healthy { Color::Green } else { Color::Red };
        Line::from(format!("{}, {writes} writes/s", headline(status))).fg(color).bold()
    }

    fn draw_nodes(&self, frame: &mut Frame, area: Rect) {
        let status = &self.now.status;
        let rows = status.nodes.iter().map(|node| {
            let mut cells = node_cells(status, node);
            if node.state != NodeState::Down {
                cells.insert(TEXT_COLUMNS, self.writes_per_second(node).to_string());
            }
            let color = match node.state {
                NodeState::Down => Color::Red,
                _ if node.unready_reason().is_some() => Color::Yellow,
                _ => Color::Reset,
            };
            (cells, color)
        });
        let mut columns = NODE_COLUMNS.to_vec();
        columns.insert(TEXT_COLUMNS, "writes/s");
        let table = table(&columns, TEXT_COLUMNS, rows.collect(), area)
            .block(Block::bordered().title(" nodes (arrows choose, q quits) "))
            .row_highlight_style(Style::new().reversed());
        let mut state = TableState::new().with_selected(self.selected);
        frame.render_stateful_widget(table, area, &mut state);
    }

    fn links_of(&self, node: &NodeStatus, area: Rect) -> Table<'static> {
        let rows = node.links.iter().map(|link| {
            let rate = |counter: fn(&LinkStatus) -> u64| {
                let same_link = |other: &&LinkStatus| other.peer == link.peer;
                bytes(self.rate(node, |node| node.links.iter().find(same_link).map_or(0, counter)))
            };
            let cells = vec![
                link.peer.to_string(),
                if link.up { "up" } else { "down" }.into(),
                link.streams_in.to_string(),
                link.streams_out.to_string(),
                rate(|link| link.bytes_received),
                rate(|link| link.bytes_sent),
                bytes(link.credit_available),
                link.lag_ms.to_string(),
            ];
            let color = match link {
                LinkStatus { up: false, .. } => Color::Red,
                LinkStatus { lag_ms: LAGGING_MS.., .. } => Color::Magenta,
                _ => Color::Reset,
            };
            (cells, color)
        });
        let title = format!(" links of node {} ", node.id);
        table(&LINK_COLUMNS, 2, rows.collect(), area).block(Block::bordered().title(title))
    }

    fn moves(&self) -> LineGauge<'static> {
        let moves = self.now.status.moves;
        LineGauge::default()
            .label(format!("moves {}/{}", moves.done(), moves.total))
            .ratio(moves.done() as f64 / moves.total.max(1) as f64)
            .filled_symbol("━")
            .filled_style(Style::new().cyan())
            .unfilled_style(Style::new().dark_gray())
    }

    fn writes_per_second(&self, node: &NodeStatus) -> u64 {
        self.rate(node, |node| node.counters.writes)
    }

    /// 0 until the same run of the node has answered twice.
    fn rate(&self, node: &NodeStatus, counter: impl Fn(&NodeStatus) -> u64) -> u64 {
        let Some(earlier) = &self.earlier else { return 0 };
        let before = earlier.status.node(node.id).filter(|it| it.incarnation == node.incarnation);
        let gain = before.map_or(0, |before| counter(node).saturating_sub(counter(before)));
        (gain as f64 / self.now.at.duration_since(earlier.at).as_secs_f64()) as u64
    }
}

/// Columns as wide as their contents, with those after `text_columns` aligned right. Those that
/// do not fit are left out, since a clipped number would mislead.
fn table(
    columns: &[&str],
    text_columns: usize,
    rows: Vec<(Vec<String>, Color)>,
    area: Rect,
) -> Table<'static> {
    let mut room = area.width.saturating_sub(BORDERS) + COLUMN_GAP;
    let widths: Vec<_> = (0..columns.len())
        .map(|index| {
            let cells = rows.iter().filter_map(|(cells, _)| cells.get(index)).map(String::len);
            cells.fold(columns[index].len(), usize::max) as u16
        })
        .map_while(|width| {
            room = room.checked_sub(width + COLUMN_GAP)?;
            Some(width)
        })
        .collect();
    let row = |cells: Vec<String>| {
        Row::new(cells.into_iter().take(widths.len()).enumerate().map(|(index, text)| {
            if index < text_columns { Line::from(text) } else { Line::from(text).right_aligned() }
        }))
    };
    let header = row(columns.iter().map(ToString::to_string).collect()).bold();
    let rows = rows.into_iter().map(|(cells, color)| row(cells).fg(color));
    Table::new(rows, widths.iter().copied()).header(header).column_spacing(COLUMN_GAP)
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use braidstream_cluster::{Command, Map, NodeInfo, PartitionStep, Step};
    use braidstream_replication::Appointment;
    use braidstream_runtime::admin::{ClusterStatus, PartitionStatus, Role};
    use ratatui::Terminal;
    use ratatui::backend::TestBackend;

    use super::*;

    /// One node whose partitions are busy, lagging, not in step, and without an active.
    fn sample(at: Instant, writes: u64) -> Sample {
        let (mut map, info) = (Map::default(), NodeInfo::default());
        let active = Appointment { node: 0, incarnation: 1 };
        let step = Step::Publish { active, excluded: Default::default() };
        let steps = (0..3).map(|id| PartitionStep { partition: id, epoch: 1, step: step.clone() });
        map.apply(&Command::Bootstrap { members: vec![info.clone()], partitions: 4 }).unwrap();
        map.apply(&Command::Register { info, token: 1, replaces: 0 }).unwrap();
        map.apply(&Command::Steps(steps.collect())).unwrap();
        let copy = |partition, lag_ms, in_step| PartitionStatus {
            partition,
            role: Role::Active,
            epoch: 1,
            seqno: writes,
            lag_ms,
            in_step,
            catch_up_bytes_received: 0,
        };
        let mut node = NodeStatus { state: NodeState::Up, ..NodeStatus::default() };
        node.partitions = vec![copy(0, 0, true), copy(1, 900, true), copy(2, 0, false)];
        node.counters.writes = writes;
        Sample { at, status: ClusterStatus::judge(map, [(0, Ok(node))].into()) }
    }

    fn screen(view: &View, width: u16, height: u16) -> String {
        let mut terminal = Terminal::new(TestBackend::new(width, height)).unwrap();
        terminal.draw(|frame| view.draw(frame)).unwrap();
        terminal.backend().to_string()
    }

    #[test]
    fn the_screen_shows_rates_and_each_kind_of_trouble_at_any_size() {
        let start = Instant::now();
        let mut view = View::new(sample(start, 100));
        view.update(Ok(sample(start + Duration::from_secs(2), 500)));
        let shown = screen(&view, 120, 30);
        for part in ["NOT HEALTHY", "200 writes/s", "│▓~!X ", "1 partitions have no active"] {
            assert!(shown.contains(part), "{part} is missing from\n{shown}");
        }
        let narrow = screen(&view, 50, 30);
        assert!(narrow.contains("  200 ") && !narrow.contains("disk"), "{narrow}");
        view.update(Err(anyhow::anyhow!("all gone")));
        assert!(screen(&view, 120, 30).contains("all gone"));
        for size in 1..12 {
            assert!(screen(&view, size, size).contains('N') || size < 5);
        }
    }
}
