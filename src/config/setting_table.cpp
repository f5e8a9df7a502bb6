#include <fmt/format.h>
#include <netdb.h>

#include <algorithm>
#include <charconv>
#include <csignal>

#include "config/placement_text.hpp"
#include "config/quantities.hpp"
#include "config/settings.hpp"
#include "config/spares_text.hpp"
#include "grid/record_bytes.hpp"
#include "plan/algorithm.hpp"

namespace gridcast::config {
namespace {

using Text = std::string_view;

std::size_t choose(Text text, std::span<const Text> names) {
  const auto found = std::ranges::find(names, text);
  if (found != names.end()) return found - names.begin();
  throw std::invalid_argument(fmt::format("\"{}\" is none of {}", text, fmt::join(names, ", ")));
}

void read_listen(Settings& into, Text text) {
  into.listen = text;
  if (text.empty()) return;
  const addrinfo hints{.ai_flags = AI_NUMERICHOST};
  addrinfo* found = nullptr;
  if (::getaddrinfo(into.listen.c_str(), nullptr, &hints, &found) != 0) {
    throw std::invalid_argument(fmt::format("\"{}\" is not a numeric address", text));
  }
  ::freeaddrinfo(found);
}

void read_grid(Settings& into, Text text) {
  const std::optional<Shape> shape = Shape::parse(text, into.shape.wrap);
  if (!shape) {
    throw std::invalid_argument(
        fmt::format("\"{}\" is not ROWSxCOLUMNS, such as 32x32, with at most {} nodes", text,
                    Shape::kMaxNodes));
  }
  into.shape = *shape;
}

void read_ranks_per_node(Settings& into, Text text) {
  constexpr std::size_t kMost = 1024;
  into.ranks_per_node = parse_count(text);
  if (into.ranks_per_node == 0 || into.ranks_per_node > kMost) {
    throw std::invalid_argument(fmt::format("a node holds 1 to {} ranks, not {}", kMost, text));
  }
}

void read_process(Settings& into, Text text) {
  if (text.empty()) return;
  into.process = static_cast<ProcessNumber>(parse_count(text));
  if (parse_count(text) < into.ranks().processes()) return;
  const bool are_ranks = !into.spares.has_spares();
  throw std::invalid_argument(fmt::format("the {} has {} 0 to {}, and no {} {}",
                                          into.shape.describe(), are_ranks ? "ranks" : "processes",
                                          into.ranks().processes() - 1,
                                          are_ranks ? "rank" : "process", text));
}

void read_rank(Settings& into, Text text) {
  if (!text.empty() && into.spares.has_spares()) {
    throw std::invalid_argument(
        "in a job with spares, join() gives a process its rank. Set `process` instead");
  }
  read_process(into, text);
}

NodeId read_node(const Shape& shape, Text text) {
  if (parse_count(text) < shape.size()) return node_id(parse_count(text));
  throw std::invalid_argument(fmt::format("the {} has no node {}", shape.describe(), text));
}

Link read_link(const Shape& shape, Text text, Text between) {
  const std::vector<Text> ends = words(text, between);
  if (ends.size() != 2) {
    throw std::invalid_argument(fmt::format("\"{}\" is not a link such as 0-1", text));
  }
  const Link link{read_node(shape, ends[0]), read_node(shape, ends[1])};
  if (shape.direction(link.first, link.second)) return link;
  throw std::invalid_argument(fmt::format("{} and {} are not neighbours",
                                          shape.describe(link.first), shape.describe(link.second)));
}

void read_dead(Settings& into, Text text) { into.dead = parse_nodes(text, into.shape); }

void read_cut(Settings& into, Text text) {
  for (const Text link : words(text, ", ")) into.cut.push_back(read_link(into.shape, link, "-"));
}

void read_silent_cut(Settings& into, Text text) {
  for (const Text item : words(text, ", ")) {
    const auto [from, to] = into.silent_cut.emplace_back(read_link(into.shape, item, "->"));
    if (item.find('>') == Text::npos) into.silent_cut.emplace_back(to, from);
  }
}

void read_impairments(Settings& into, Text text) {
  for (const Text item : words(text, ", ")) {
    const std::vector<Text> parts = words(item, ":");
    if (parts.size() != 5 || parse_count(parts[1]) > Impairment::kWhole ||
        parse_count(parts[2]) == 0 || parse_count(parts[2]) > Impairment::kWhole) {
      throw std::invalid_argument(fmt::format("\"{}\" is not like 0-1:10000:1000000:2s:0s", item));
    }
    const bool is_port = parts[0].find('-') == Text::npos;
    into.impairments.push_back({is_port ? Impairment::port_of(read_node(into.shape, parts[0]))
                                        : read_link(into.shape, parts[0], "-"),
                                static_cast<std::uint32_t>(parse_count(parts[1])),
                                static_cast<std::uint32_t>(parse_count(parts[2])),
                                parse_time(parts[3]), parse_time(parts[4])});
  }
}

void read_algorithms(Settings& into, Text text) {
  constexpr std::array<Text, 9> kCollectives = {"broadcast",      "scatter", "gather",
                                                "allgather",      "reduce",  "allreduce",
                                                "reduce_scatter", "barrier", "halo"};
  for (const Text item : words(text, ", ")) {
    const std::vector<Text> sides = words(item, "=");
    if (sides.size() != 2) {
      throw std::invalid_argument(fmt::format("\"{}\" is not like broadcast=fences", item));
    }
    const auto collective = static_cast<Collective>(choose(sides[0], kCollectives));
    if (plan::algorithm_names(collective).empty()) {
      throw std::invalid_argument(fmt::format("a {} has no algorithms to choose from", sides[0]));
    }
    choose(sides[1], plan::algorithm_names(collective, ports_of(Forwarding::links)));
    into.algorithms[collective] = sides[1];
  }
}

void read_strike(Settings& into, Text text) {
  if (text.empty()) return;
  const std::vector<Text> parts = words(text, ":");
  if (parts.size() != 3) {
    throw std::invalid_argument(fmt::format("\"{}\" is not like kill:prepared:3", text));
  }
  const bool kill = choose(parts[0], std::array<Text, 2>{"kill", "stop"}) == 0;
  into.strike = {static_cast<EventKind>(choose(parts[1], kEventNames)), parse_count(parts[2]),
                 kill ? SIGKILL : SIGSTOP};
}

template <Duration Timeouts::*kTimeout>
void read_timeout(Settings& into, Text text) {
  into.timeouts.*kTimeout = parse_time(text);
  if (into.timeouts.*kTimeout < std::chrono::milliseconds(1)) {
    throw std::invalid_argument(fmt::format("\"{}\" is under 1ms", text));
  }
}

std::optional<Duration> parse_time_or_off(Text text) {
  if (text == "off") return std::nullopt;
  const Duration time = parse_time(text);
  if (time < std::chrono::milliseconds(1)) {
    throw std::invalid_argument(fmt::format("\"{}\" is under 1ms. For none, say `off`", text));
  }
  return time;
}

template <std::optional<Duration> Timeouts::*kTime>
void read_time_or_off(Settings& into, Text text) {
  into.timeouts.*kTime = parse_time_or_off(text);
}

void read_save_every(Settings& into, Text text) {
  if (text == "off") return;
  into.save_every = parse_count(text);
  if (into.save_every == 0)
    throw std::invalid_argument("it must be at least 1. For no limit, say `off`");
}

void read_retire_below(Settings& into, Text text) {
  if (text == "off") return;
  int percent = 0;
  const char* const end = std::from_chars(text.data(), text.data() + text.size(), percent).ptr;
  if (text.substr(end - text.data()) != "%" || percent < 1 || percent > 90) {
    throw std::invalid_argument(
        fmt::format("\"{}\" is not `off`, or a whole share from 1% to 90%, such as 50%", text));
  }
  into.timeouts.retire_below = percent / 100.0;
}

void read_transport(Settings& into, Text text) {
  into.transport =
      static_cast<Transport>(choose(text, std::array<Text, 3>{"auto", "tcp", "memory"}));
}

void read_bandwidth(Settings& into, Text text) {
  into.speed.is_guess = text == "auto" && !into.emulate;
  into.speed.bytes_per_second = text == "auto" ? LinkSpeed().bytes_per_second : parse_rate(text);
}

void read_link_streams(Settings& into, Text text) {
  constexpr std::size_t kMost = 8;
  if (text == "auto") return;
  into.link_streams = parse_count(text);
  if (into.link_streams > kMost)
    throw std::invalid_argument(fmt::format("\"{}\" is over {}", text, kMost));
}

void read_path_window(Settings& into, Text text) {
  // Measured between virtual machines: journal/decisions/between-machines.md.
  constexpr double kUsualBytes = 2e6;
  constexpr double kUsualSeconds = 0.016;
  if (text == "auto") {
    into.path_window = static_cast<std::size_t>(
        std::max(kUsualBytes, kUsualSeconds * into.speed.bytes_per_second));
  } else {
    into.path_window = text == "off" ? 0 : parse_size(text);
  }
}

void read_forwarding(Settings& into, Text text) {
  into.forwarding = text == "auto" ? default_forwarding(into.emulate)
                                   : static_cast<Forwarding>(choose(text, kForwardingNames));
}

void read_ports(Settings& into, Text text) {
  const std::size_t ports = parse_count(text);
  check_ports(ports);
  if (ports > 1) into.forwarding = Forwarding::links;
}

void read_placement(Settings& into, Text text) {
  into.placement_given = text != "auto";
  if (into.placement_given) into.placement = parse_placement(text, into.shape);
}

void read_machine_bandwidth(Settings& into, Text text) {
  if (text != "auto") into.placement = into.placement.at_rate(parse_rate(text));
}

void read_checkpoints(Settings& into, Text text) {
  into.keeps_checkpoints = choose(text, std::array<Text, 3>{"none", "memory", "disk"}) != 0;
  into.checkpoints_on_disk = text == "disk";
}

void read_log(Settings& into, Text text) {
  into.log =
      static_cast<LogLevel>(choose(text, std::array<Text, 4>{"debug", "info", "warning", "off"}));
}

// Settings are read in this order, so each may depend on those above it.
constexpr std::array kTable = std::to_array<Setting>({
    {"settings", "", "A TOML file of settings.", [](Settings&, Text) {}},
    {"wrap", "true", "Whether the grid is a torus, and not a mesh.",
     [](Settings& into, Text text) { into.shape.wrap = parse_switch(text); }},
    {"grid", "1x1", "ROWSxCOLUMNS.", read_grid},
    {"ranks-per-node", "1", "A node's ranks are consecutive, and on one machine.",
     read_ranks_per_node},
    {"spares", "0",
     "Nodes that take over dead nodes' ranks: the last 3, `row`, `column`, `row+column`, or a "
     "list, as `5,77` or `5,`.",
     [](Settings& into, Text text) { into.spares = parse_spares(text, into.shape); }},
    {"checkpoints", "none",
     "Where saved state is kept: `none`, `memory`, or also on `disk`. A job that keeps it needs "
     "every rank.",
     read_checkpoints},
    {"checkpoint-folder", "", "For `disk`: one that all machines share, or one on each machine.",
     [](Settings& into, Text text) { into.checkpoint_folder = text; }},
    {"disk-interval", "0s", "The least time from one checkpoint on disk to the next.",
     [](Settings& into, Text text) { into.disk_interval = parse_time(text); }},
    {"disk-timeout", "600s", "How long a disk may take to write or read a rank's checkpoint.",
     [](Settings& into, Text text) { into.disk_timeout = parse_time(text); }},
    {"keep", "2", "How many older checkpoints the disks keep, and the archive at least one.",
     [](Settings& into, Text text) { into.keep = parse_count(text); }},
    {"keep-interval", "3600s", "The least time from one kept checkpoint to the next.",
     [](Settings& into, Text text) { into.keep_interval = parse_time(text); }},
    {"archive", "", "A folder that all machines share, to which checkpoints on `disk` are copied.",
     [](Settings& into, Text text) { into.archive = text; }},
    {"archive-interval", "3600s", "The least time from one archived checkpoint to the next.",
     [](Settings& into, Text text) { into.archive_interval = parse_time(text); }},
    // Gains a way to go on after losing half of a run's disks, and no speed. Off because those may
    // hold a newer checkpoint, or a job that still runs. Turn it on for one start, once they are
    // gone for good. See journal/decisions/checkpoints-on-disk.md.
    {"lost-disks", "false", "Whether to resume a run without a majority of its disks.",
     [](Settings& into, Text text) { into.lost_disks = parse_switch(text); }},
    // Gains a way to go on with the same ranks on another grid, and no speed. Off because a state
    // that follows from a rank's place would be restored in the wrong one. A program turns it on if
    // its state does not. See journal/decisions/older-checkpoints.md.
    {"any-grid", "false", "Declares that the state does not depend on a rank's row or column.",
     [](Settings& into, Text text) { into.any_grid = parse_switch(text); }},
    {"stop-signal", "none",
     "`USR1` or `USR2`: the signal on which a job saves to disk and ends, with the exit code 75.",
     [](Settings& into, Text text) {
       constexpr std::array kSignals = {0, SIGUSR1, SIGUSR2};
       into.stop_signal = kSignals.at(choose(text, std::array<Text, 3>{"none", "USR1", "USR2"}));
     }},
    {"racks", "",
     "Which nodes fail together, written as `placement` is. A checkpoint's copy avoids them.",
     [](Settings& into, Text text) {
       if (!text.empty()) into.racks = parse_placement(text, into.shape);
     }},
    {"real-machines", "auto",
     "Which nodes really share a machine, likewise. A launcher sets it. `auto`: by `addresses`.",
     [](Settings& into, Text text) {
       if (into.keeps_checkpoints) into.machines = parse_placement(text, into.shape);
     }},
    {"near-partners", "false",
     "After a lost row, keeps saves fast and their copies near. It is less safe.",
     [](Settings& into, Text text) { into.near_partners = parse_switch(text); }},
    {"checkpoint-window", "off",
     "The time allowed from one save to the next. `status` says how far behind that the job is.",
     read_time_or_off<&Timeouts::checkpoint_window>},
    {"timestep-window", "off",
     "The time allowed for a timestep. `begin_timestep()` then saves whenever there is slack.",
     [](Settings& into, Text text) { into.timestep_window = parse_time_or_off(text); }},
    {"save-every", "off", "The most timesteps that `begin_timestep()` lets pass between saves.",
     read_save_every},
    // Turning it off spares each rank four or more copies of each shared result, and the time to
    // save them. A program does so if it writes every result anew after each save, before it reads
    // that. See journal/decisions/shared-results-in-checkpoints.md.
    {"save-shared-results", "true",
     "Whether checkpoints hold shared results. If not, a restore zeroes them.",
     [](Settings& into, Text text) { into.saves_shared_results = parse_switch(text); }},
    {"record-size", "auto",
     "The most that a spare keeps for a replay. `auto`: 1600MB, or up to 6400MB with files.",
     [](Settings& into, Text text) {
       into.record_bytes = text == "auto" ? kRecordBytes : parse_size(text);
       into.record_bytes_in_memory = text == "auto" ? kRecordBytesInMemory : into.record_bytes;
     }},
    {"retire-below", "off",
     "A node that holds the job below this share of its speed, as 50%, retires in the next save.",
     read_retire_below},
    {"rank-timeout", "off", "How long all may wait for a rank to call, before its node is ended.",
     read_time_or_off<&Timeouts::hang>},
    {"rank", "", "This process's rank in the world, if not 0. A launcher sets it.", read_rank},
    {"process", "",
     "With spares, in place of `rank`: the process's number, counted over all nodes.",
     read_process},
    {"emulate", "true", "Whether to pace links and ports. Turn it off on real wiring.",
     [](Settings& into, Text text) { into.emulate = parse_switch(text); }},
    {"forwarding", "auto",
     "What passes packets on: a `router`, or the node's `port`. `auto`: `router` if emulated.",
     read_forwarding},
    {"ports", "1", "1, or 4 if each link has a card of its own. `forwarding` then has no effect.",
     read_ports},
    {"bandwidth", "auto",
     "Of a link and a port. With emulation off, it guides plans and is no limit. `auto`: 1Gbit/s, "
     "and larger packets on real links that prove faster.",
     read_bandwidth},
    {"latency", "20us", "Of a link, likewise.",
     [](Settings& into, Text text) { into.speed.latency = parse_time(text); }},
    {"placement", "auto",
     "Which nodes share a machine, for plans: `rows`, `nodes`, 32, 4x8, 0,0,1,1. `auto`: as "
     "launched.",
     read_placement},
    {"machine-bandwidth", "auto",
     "What a machine's network carries each way, for plans. `auto`: twice `bandwidth`.",
     read_machine_bandwidth},
    {"dead", "", "Nodes that never start, such as 5,77.", read_dead},
    {"cut", "", "Links that never work, such as 0-1,8-9.", read_cut},
    {"algorithms", "", "Schedules to use instead of the cheapest, such as broadcast=fences.",
     read_algorithms},
    {"heartbeat", "100ms", "How often an idle link shows that it works.",
     read_timeout<&Timeouts::heartbeat>},
    {"link-timeout", "250ms", "Silence that drops a link whose neighbour answers by another way.",
     read_timeout<&Timeouts::link>},
    {"suspicion-timeout", "3s", "Silence that drops a link, and leaves out an unreachable node.",
     read_timeout<&Timeouts::suspicion>},
    {"evict-silent", "true",
     "Whether an unreachable node is left out. If not, calls wait for it, and a warning names it.",
     [](Settings& into, Text text) { into.timeouts.evicts_silent_nodes = parse_switch(text); }},
    {"isolation-timeout", "600s",
     "How long a node waits for a majority before its calls fail with `isolated`.",
     read_timeout<&Timeouts::isolation>},
    {"start-timeout", "120s", "How long a process waits for a map that admits its node.",
     read_timeout<&Timeouts::start>},
    {"grace-period", "25s", "How long the launcher leaves ranks between SIGTERM and SIGKILL.",
     [](Settings& into, Text text) { into.grace_period = parse_time(text); }},
    {"transport", "auto",
     "`tcp`, or `memory`: shared memory between nodes on one machine. `auto` is `memory` with "
     "emulation or under a lone launcher, and otherwise `tcp`.",
     read_transport},
    {"link-streams", "auto",
     "How many threads move a node's long calls, each with a TCP stream each way on a link: 0 to "
     "8. `auto`: by the node's cores, if the link is fast.",
     read_link_streams},
    {"rounds", "true",
     "Without routers, up to 4x4 nodes commit in fewer hops and more messages. The launcher of one "
     "machine turns it off if ranks outnumber cores.",
     [](Settings& into, Text text) { into.allows_rounds = parse_switch(text); }},
    {"path-window", "auto",
     "The most that all links to one other machine have in flight, or `off`. `auto`: 2MB, or 16 "
     "ms of `bandwidth`.",
     read_path_window},
    {"window-table", "", "Where a machine's nodes share those windows. The launcher sets it.",
     [](Settings& into, Text text) { into.window_table = text; }},
    {"casting-votes", "", "Where the vote that breaks a tie is kept. The launcher sets it.",
     [](Settings& into, Text text) { into.casting_votes = text; }},
    // Gains secrecy: frames are otherwise only authenticated, and can be read on the wire. Off for
    // its CPU, 63 ms of a core a node in each timestep against 14, which took the main job over TCP
    // from 1.46 of its bound to 1.76 on a full machine. Turn it on where others can read the
    // network. See journal/decisions/signing.md.
    {"encrypt", "false",
     "Whether to encrypt what neighbours send over TCP. It is always authenticated.",
     [](Settings& into, Text text) { into.encrypt = parse_switch(text); }},
    {"compress", "auto",
     "`auto`: send fewer bytes, losslessly, where that saves time. Never with `encrypt`. Or `off`.",
     [](Settings& into, Text text) {
       into.compress = choose(text, std::array<Text, 2>{"off", "auto"}) != 0;
     }},
    {"vmac", "auto",
     "Whether a node signs long packets with VMAC in place of GMAC. `auto`: if that is faster on "
     "its "
     "processor.",
     [](Settings& into, Text text) {
       if (text != "auto") into.vmac = parse_switch(text);
     }},
    {"exit-hook", "true",
     "Whether a call that is open at `exit()` is made safe, by changing that function.",
     [](Settings& into, Text text) { into.exit_hook = parse_switch(text); }},
    {"pin", "auto",
     "Whether the launcher pins processes to cores. `auto`: 16 or more a core, if idle.",
     [](Settings& into, Text text) {
       if (text != "auto") into.pin = parse_switch(text);
     }},
    {"addresses", "", "The file that says where each node listens.",
     [](Settings& into, Text text) { into.addresses = text; }},
    {"key-file", "", "The job's secret: 16 random bytes or more, in a file of mode 600.",
     [](Settings& into, Text text) { into.key_file = text; }},
    {"job-name", "",
     "Tells apart jobs that share a key, and the programs of one script. By default it is made "
     "from the addresses.",
     [](Settings& into, Text text) { into.job_name = text; }},
    {"rejoin", "",
     "The run to return to, as `gridcast status` prints it. Without it, a new run is founded.",
     [](Settings& into, Text text) { into.rejoin = parse_run(text); }},
    // Gains jobs of several programs, and no speed. Off because ranks of two jobs could then be
    // taken for one. Turn it on if they differ on purpose. See journal/decisions/runs-never-mix.md.
    {"programs-differ", "false", "Whether ranks may have different programs, builds or arguments.",
     [](Settings& into, Text text) { into.programs_differ = parse_switch(text); }},
    {"may-differ", "", "Variables that may differ between machines or ranks, such as `PWD,CUDA_*`.",
     [](Settings& into, Text text) { into.may_differ = text; }},
    {"modules", "",
     "Files of code that the program has loaded, each a line `NAME=PATH`, which count as its "
     "build. Python "
     "gives its own.",
     [](Settings& into, Text text) { into.modules = text; }},
    {"listen", "", "A numeric address to listen on, instead of the node's own.", read_listen},
    {"state", "", "A folder in which node N keeps `node-N/`, for people to read.",
     [](Settings& into, Text text) { into.state = text; }},
    {"mailbox", "", "A folder in which ranks leave notes for their launcher, which sets it.",
     [](Settings& into, Text text) { into.mailbox = text; }},
    {"log", "warning", "What goes to standard error: `debug`, `info`, `warning` or `off`.",
     read_log},
    // Gains a recording of the last 16,384 calls instead of 128, even of a job that ends well. Off
    // because every node would hold and write that much. Its cost was not measured, and the short
    // recording's was within the noise. Turn it on to study a slow job. See
    // journal/decisions/blame.md.
    {"trace", "false",
     "Whether to keep a long flight recording, and save it even if all goes well.",
     [](Settings& into, Text text) { into.trace = parse_switch(text); }},
    // Gains a list of the calls that the drop-in carried and left. Off because it adds to the
    // program's output, and must be gathered in MPI_Finalize: five of the launcher's barriers under
    // MPICH instead of two. That time was not measured. Turn it on to learn whether a program gains
    // from the drop-in. See journal/bugs/mpich-hangs-in-finalize.md.
    {"summary", "false", "Whether the MPI drop-in says, at the end, which calls it carried.",
     [](Settings& into, Text text) { into.summary = parse_switch(text); }},
    {"threshold", "auto",
     "The shortest call that the MPI drop-in takes, such as 1MB. 0: it takes all that it can.",
     [](Settings& into, Text text) {
       if (text != "auto") into.threshold = parse_size(text);
     }},
    // These three gain faults on demand, and no speed, so there is no figure. Off because they harm
    // the job. Turn them on only to test it. See journal/decisions/striking-links.md and
    // journal/measurements/checking.md.
    {"silent-cut", "", "For tests: links that lose all packets, as 0-1, or one way, as 0>1.",
     read_silent_cut},
    {"impair", "",
     "For tests: LINK:DAMAGED:BANDWIDTH:STALL:FLAP, with shares in parts per million.",
     read_impairments},
    {"strike", "", "For tests: `kill` or `stop` the node at a named point, as kill:prepared:3.",
     read_strike},
});

}  // namespace

std::vector<NodeId> parse_nodes(Text text, const Shape& shape) {
  std::vector<NodeId> nodes;
  for (const Text node : words(text, ", ")) nodes.push_back(read_node(shape, node));
  return nodes;
}

std::span<const Setting> setting_table() { return kTable; }

}  // namespace gridcast::config
