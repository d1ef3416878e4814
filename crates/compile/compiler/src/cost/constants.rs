//! Every number that the cost model takes from measurement or from the controller's design.
//!
//! `cargo run --release -p poletop-compiler --example cost_model` compares the engine's times with the model's.

/// A busy edge of a tree has a new frame each way this often. So has the link to a gateway.
pub const FRAMES_PER_S: f64 = 5.0;
pub const FRAME_PERIOD_MS: f64 = 1000.0 / FRAMES_PER_S;
/// How often a busy edge sends each way.
pub const SENDS_PER_S: f64 = 5.6;
/// The same between a gateway on a harsh link and each of its first three hosts.
pub const HARSH_SENDS_PER_S: f64 = 8.0;
/// The most that a child's tokens let it send to one host, that a host's let it send back, and that a host mirrors of it.
pub const MOST_UP_PER_S: f64 = 13.5;
pub const MOST_DOWN_PER_S: f64 = 35.0;
pub const MOST_MIRRORED_PER_S: f64 = 13.5;
/// What every board's ceiling allows for check-ins, requests for permits and word of slices.
pub const UPKEEP_BYTES_PER_S: f64 = 3_000.0;
/// A link must carry this many times its busy traffic, so that its board can take over as much again from one that fails.
pub const LINK_HEADROOM: f64 = 2.0;
/// The share of a busy edge's traffic that is left when it is calm, and sends once in each beat. Its frames are then mirrored twice.
pub const CALM_SHARE: f64 = 0.35;
pub const CALM_MIRRORED_SHARE: f64 = 0.45;
/// Each further second of a lease adds this much to the beat.
pub const BEAT_PER_LEASE: f64 = 0.5;
/// The share of a busy edge's frames that are news, which no pace holds back.
pub const NEWS_SHARE: f64 = 0.035;
/// A gateway's frame and its answer, without their rows.
pub const GATEWAY_EXCHANGE_BYTES: f64 = 150.0;
/// Its keepalives to four hosts, and its check-ins.
pub const GATEWAY_UPKEEP_BYTES_PER_S: f64 = 12.0;
/// A data plan should have room for so many busy hours a day.
pub const BUSY_HOURS: f64 = 6.0;
pub const SECONDS_PER_MONTH: f64 = 30.0 * 86_400.0;
/// Under a shorter lease, a scope that spans areas and has gateways on poor links is often held back by the worst of them.
pub const LEASE_FOR_WIDE_SCOPES_S: u64 = 10;
/// What a packet costs on the wire beyond its rows: the headers of IP, UDP and the frame, and its authentication.
pub const PACKET_OVERHEAD_BYTES: f64 = 54.0;
/// What a frame between sites adds to prove that it has no older reading than the last, and what it may while hosts take turns.
pub const PROOF_BYTES: f64 = 16.0;
pub const MOST_PROOF_BYTES: f64 = 65.0;
/// What a mirror costs beyond its rows, and each frame in it, and the choice that it tells of.
pub const MIRROR_OVERHEAD_BYTES: f64 = 62.0;
pub const MIRRORED_FRAME_BYTES: f64 = 21.0;
pub const CHOICE_BYTES: f64 = 12.0;
pub const CHOICE_BYTES_PER_CHILD: f64 = 3.0;
/// What the mark in each batch costs while one host is at work, and what it adds for each child while several are.
pub const MARK_BYTES: f64 = 12.0;
pub const MARK_BYTES_PER_CHILD: f64 = 8.0;
/// A host sends its twins a batch this often, while frames keep coming.
pub const MIRRORS_PER_S: f64 = 10.0;
/// How much of a link the mirrors of its own site may take, under an ordinary program.
pub const MIRRORS_SHARE_OF_LINK: f64 = 0.7;
/// A frame with more rows than fit in this is sent as several packets, and is lost if any of them is.
pub const PACKET_PAYLOAD_BYTES: f64 = 1_100.0;
/// How long a lost frame waits to be sent again.
pub const RESEND_MS: f64 = 40.0;

/// Each cell of a frame has two bits of status.
pub const STATUS_BYTES: f64 = 0.25;
/// A number from 1 to 134 takes four bytes as millionths, and most readings are of that size.
pub const VALUE_BYTES: f64 = 4.0;
/// A long table is packed. If its values have three digits or so, each takes this much, and its sorted key that much.
pub const PACKED_VALUE_BYTES: f64 = 1.0;
pub const PACKED_KEY_BYTES: f64 = 0.25;
/// The bound on a share's rows supposes that no two merge. Some usually do, and readings that are gathered never can.
pub const UNMERGED_ROWS: f64 = 0.75;
/// What a timer could depend on is sent and computed for the present, and again for each tick of the last few seconds.
pub const TIMED_COPIES: f64 = 20.0;

/// The CPU time to send or receive one packet.
pub const PACKET_CPU_S: f64 = 25e-6;
/// The CPU time of one operation of the engine, such as a comparison or a product.
pub const OPERATION_CPU_S: f64 = 5e-9;
/// The operations to start and finish a step, and a derivation, whatever their rows.
pub const STEP_OPERATIONS: f64 = 10.0;
pub const DERIVATION_OPERATIONS: f64 = 4.0;
/// The operations to merge one row into a cell, before any sorting.
pub const ROW_OPERATIONS: f64 = 3.0;
/// The operations that each doubling of a cell's rows adds to searching it, or to sorting one row into it.
pub const HALVING_OPERATIONS: f64 = 0.3;
/// The operations to encode or decode one value.
pub const VALUE_OPERATIONS: f64 = 2.0;
/// The least number of times that the engine runs each step of a recursion before it has settled.
pub const RUNS_IN_A_CYCLE: f64 = 2.0;
/// The share of a core beyond which a part batches frames, and runs one pass for all that came in a frame's period.
pub const BATCHING_CORES: f64 = 0.1;

/// The memory of a controller with no slice, and what each byte of an encoded part adds to it.
pub const IDLE_MEMORY_BYTES: f64 = 8e6;
pub const MEMORY_PER_SLICE_BYTE: f64 = 12.0;
/// The share of its memory that a controller lets slices fill. The rest is kept for one that brings a revocation.
pub const MEMORY_FOR_SLICES: f64 = 0.75;

/// What a board may use unless `controller.csv` says otherwise.
pub const DEFAULT_CORES: f64 = 0.25;
pub const DEFAULT_MEMORY_MB: f64 = 64.0;
/// The planner weighs this many bytes like [`DEFAULT_CORES`].
pub const BUDGET_BYTES_PER_S: f64 = 120_000.0;
/// More than this draws a warning, as does more than the next.
pub const MOST_FRAMES_IN_PER_S: f64 = 700.0;
/// What any board should carry at most, in and out on all its links, over all that it hosts.
pub const BOARD_BYTES_PER_S: f64 = 200_000.0;
/// Hosts are chosen to stay within this, which leaves room for news.
pub const PLANNED_BYTES_PER_S: f64 = 160_000.0;
/// The most of that for one site, since its first host is a twin for others.
pub const SITE_BYTES_PER_S: f64 = 150_000.0;
/// A site that asks more than this of its first host goes to a substation if it can, and takes in no second feeder.
pub const POLE_BYTES_PER_S: f64 = 60_000.0;
/// Under an ordinary program: a packet to or from a gateway, and one of its frames in a mirror.
pub const USUAL_PACKET_BYTES: f64 = 70.0;
pub const USUAL_MIRRORED_BYTES: f64 = 29.0;

/// From a reading to its last setpoint.
pub const DEADLINE_MS: f64 = 1_000.0;
