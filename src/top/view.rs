//! The screen: a headline, the nodes, one node's links, the hot spots, the partitions and the moves.

use anyhow::Result;
use braidstream_runtime::admin::{Histogram, LinkStatus, NodeState, NodeStatus, Usage};
use ratatui::Frame;
use ratatui::layout::{Constraint, Layout, Rect};
use ratatui::style::{Color, Style, Stylize};
use ratatui::text::Line;
use ratatui::widgets::{Block, LineGauge, Paragraph, Table, TableState};

use super::Sample;
use super::heat_map::{HeatMap, LAGGING_MS};
use super::table::table;
use crate::hottest::{KEY_COLUMNS, PARTITION_COLUMNS, key_rows, partition_rows};
use crate::status::{NODE_COLUMNS, TEXT_COLUMNS, headline, node_cells, notes};
use crate::terminal::bytes;

const LINK_COLUMNS: [&str; 8] =
    ["peer", "state", "streams in", "streams out", "received/s", "sent/s", "credit", "lag ms"];
const LIVE_COLUMNS: [&str; 5] = ["writes/s", "errors/s", "p99 ms", "sync ms", "debt"];
/// These go last, so that a narrow screen loses them first.
const MINOR_COLUMNS: [&str; 4] = ["debt", "replicas", "links", "streams"];
const HOT_ROWS: usize = 5;
const HOT_PARTITIONS_WIDTH: u16 = 38;
const NOTE_LINES: usize = 3;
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
        let notes = notes(&self.now.status).into_iter().chain(nodes.iter().filter_map(brake_note));
        let notes = Vec::from_iter(notes.map(Line::from));
        let height = usize::from(frame.area().height);
        let rows = |count: usize, limit| (count + TABLE_TRIM).min(limit) as u16;
        let [top, body] =
            Layout::vertical([Constraint::Length(1), Constraint::Fill(1)]).areas(frame.area());
        let [note_area, node_area, link_area, hot_area, heat_area, move_area] = Layout::vertical([
            Constraint::Length(notes.len().min(NOTE_LINES) as u16),
            Constraint::Length(rows(nodes.len(), height * 2 / 5)),
            Constraint::Max(rows(most_links, height / 4)),
            Constraint::Length(rows(HOT_ROWS, height / 5 + 1)),
            Constraint::Min(3),
            Constraint::Length(1),
        ])
        .areas(body);
        frame.render_widget(self.headline(), top);
        self.draw_nodes(frame, node_area);
        if let Some(node) = nodes.get(self.selected) {
            frame.render_widget(self.links_of(node, link_area), link_area);
        }
        self.draw_hottest(frame, hot_area);
        frame.render_widget(&self.heat_map, heat_area);
        frame.render_widget(self.moves(), move_area);
        frame.render_widget(Paragraph::new(notes).yellow(), note_area);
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
                cells = arrange(cells, self.live_cells(node));
            }
            let color = match node.state {
                NodeState::Down => Color::Red,
                _ if node.unready_reason().is_some() || !node.conditions().is_empty() => {
                    Color::Yellow
                }
                _ => Color::Reset,
            };
            (cells, color)
        });
        let columns = arrange(NODE_COLUMNS.to_vec(), LIVE_COLUMNS);
        let table = table(&columns, TEXT_COLUMNS..columns.len(), rows.collect(), area)
            .block(Block::bordered().title(" nodes (arrows choose, q quits) "))
            .row_highlight_style(Style::new().reversed());
        let mut state = TableState::new().with_selected(self.selected);
        frame.render_stateful_widget(table, area, &mut state);
    }

    /// One for each of [`LIVE_COLUMNS`].
    fn live_cells(&self, node: &NodeStatus) -> [String; 5] {
        let p99 = |times: fn(&NodeStatus) -> Histogram| {
            let p99 =
                self.earlier(node).and_then(|(before, _)| times(node).since(times(before)).p99());
            p99.map_or("-".into(), |time| (time.as_micros() as f64 / 1e3).to_string())
        };
        [
            self.writes_per_second(node).to_string(),
            self.rate(node, |node| node.clients.error_replies.values().sum()).to_string(),
            p99(|node| node.clients.request_times),
            p99(|node| node.log_sync_times),
            format!("{}%", node.usage.checkpoint_debt_percent.max(node.usage.merge_debt_percent)),
        ]
    }

    fn draw_hottest(&self, frame: &mut Frame, area: Rect) {
        let widths = [Constraint::Length(HOT_PARTITIONS_WIDTH), Constraint::Fill(1)];
        let ([left, right], status) = (Layout::horizontal(widths).areas(area), &self.now.status);
        for (title, columns, numbers, rows, area) in [
            (" hottest partitions ", PARTITION_COLUMNS, 0..4, partition_rows(status), left),
            (" hottest keys ", KEY_COLUMNS, 0..3, key_rows(status), right),
        ] {
            let rows = rows.into_iter().map(|cells| (cells, Color::Reset));
            let table = table(&columns, numbers, rows.collect(), area);
            frame.render_widget(table.block(Block::bordered().title(title)), area);
        }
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
        table(&LINK_COLUMNS, 2..LINK_COLUMNS.len(), rows.collect(), area)
            .block(Block::bordered().title(title))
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

    /// What the same run of the node said the last time, and how many seconds before.
    fn earlier(&self, node: &NodeStatus) -> Option<(&NodeStatus, f64)> {
        let earlier = self.earlier.as_ref()?;
        let before =
            earlier.status.node(node.id).filter(|it| it.incarnation == node.incarnation)?;
        Some((before, self.now.at.duration_since(earlier.at).as_secs_f64()))
    }

    fn rate(&self, node: &NodeStatus, counter: impl Fn(&NodeStatus) -> u64) -> u64 {
        let Some((before, seconds)) = self.earlier(node) else { return 0 };
        (counter(node).saturating_sub(counter(before)) as f64 / seconds) as u64
    }
}

fn brake_note(node: &NodeStatus) -> Option<String> {
    let Usage { checkpoint_debt_percent, merge_debt_percent, brake_percent, .. } = node.usage;
    let work = if merge_debt_percent > checkpoint_debt_percent { "merges" } else { "checkpoints" };
    let id = node.id;
    (brake_percent > 0).then(|| {
        format!("node {id} slows writers for its {work}: the brake is at {brake_percent}%")
    })
}

/// Takes something for each of [`NODE_COLUMNS`] and of [`LIVE_COLUMNS`], and puts them in order.
fn arrange<T>(cells: Vec<T>, live: [T; 5]) -> Vec<T> {
    let mut named = Vec::from_iter(NODE_COLUMNS.into_iter().zip(cells));
    named.splice(TEXT_COLUMNS..TEXT_COLUMNS, LIVE_COLUMNS.into_iter().zip(live));
    named.sort_by_key(|(name, _)| MINOR_COLUMNS.contains(name));
    named.into_iter().map(|(_, cell)| cell).collect()
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use braidstream_cluster::{Command, Map, NodeInfo, PartitionStep, Step};
    use braidstream_replication::Appointment;
    use braidstream_runtime::admin::{ClusterStatus, HotKey, HotPartition, PartitionStatus, Role};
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
            branch_tag: None,
            seqno: writes,
            lag_ms,
            in_step,
            catch_up_bytes_received: 0,
        };
        let mut node = NodeStatus { state: NodeState::Up, ..NodeStatus::default() };
        node.partitions = vec![copy(0, 0, true), copy(1, 900, true), copy(2, 0, false)];
        node.counters.writes = writes;
        node.clients.request_times.record(Duration::from_micros(400), writes);
        node.clients.error_replies.insert("TRYAGAIN".into(), writes / 10);
        node.usage.is_full = true;
        let (key, requests_per_second) = ("seat".repeat(25), 77);
        node.clients.hot_keys = vec![HotKey { key, partition: 1, node: 0, requests_per_second }];
        node.hot_partitions =
            vec![HotPartition { partition: 1, node: 0, requests_per_second, busy_percent: 42.0 }];
        Sample { at, status: ClusterStatus::judge(map, [(0, Ok(node))].into()) }
    }

    fn screen(view: &View, width: u16, height: u16) -> String {
        let mut terminal = Terminal::new(TestBackend::new(width, height)).unwrap();
        terminal.draw(|frame| view.draw(frame)).unwrap();
        terminal.backend().to_string()
    }

    #[test]
    fn the_screen_shows_the_debt_of_upkeep_and_its_brake() {
        let mut sample = sample(Instant::now(), 0);
        let usage = &mut sample.status.nodes[0].usage;
        (usage.merge_debt_percent, usage.brake_percent) = (135, 35);
        let note = brake_note(&sample.status.nodes[0]).unwrap();
        assert_eq!(note, "node 0 slows writers for its merges: the brake is at 35%");
        let shown = screen(&View::new(sample), 140, 30);
        assert!(shown.contains(" 135% "), "{shown}");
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
        let small = screen(&view, 80, 24);
        for part in [
            "node 0 is full",
            "│▓~!X ",
            "up, full",
            " 20     0.5 ",
            "77  42.0%",
            "77  \"seatseat",
            "…│",
        ] {
            assert!(small.contains(part), "{part} is missing from\n{small}");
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
