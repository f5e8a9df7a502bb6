// The part of Plan that puts listeners into what an algorithm has written. See taps.hpp.
#include <algorithm>
#include <functional>
#include <map>
#include <ranges>

#include "plan/patterns/nearest_tree.hpp"
#include "plan/plan.hpp"

namespace gridcast::plan {
namespace {

bool writes_any(const std::vector<bool>& outlets, const Step& step) {
  return std::ranges::any_of(step.sinks, [&](std::uint32_t sink) { return outlets[sink]; });
}

// The bytes of the vector that these steps of a lane work through, in order. Nothing unless all of
// them are as they should be.
template <class Uses, class IsRight>
std::vector<Range> stream_of(const Lane& lane, Uses uses, IsRight is_right) {
  std::vector<const Step*> steps;
  for (const Step& step : lane.steps) {
    if (!uses(step)) continue;
    if (!is_right(step)) return {};
    steps.push_back(&step);
  }
  std::vector<Range> stream;
  for (std::size_t round = 0; round < lane.rounds && !steps.empty(); ++round) {
    for (const Step* step : steps) {
      const Range range = step->in_round(round);
      if (range.size > 0) stream.push_back(range);
    }
  }
  return stream;
}

std::vector<Range> joined(const std::vector<Range>& stream) {
  std::vector<Range> longest;
  for (const Range range : stream) {
    if (longest.empty() || longest.back().end() != range.offset)
      longest.push_back({range.offset, 0});
    longest.back().size += range.size;
  }
  return longest;
}

// By lane and step, what the listeners keep. That is what the host keeps, with one exception. If a
// lane hands what it has kept to another, which diverts it anyway, they keep that copy instead.
std::vector<std::vector<bool>> kept_by_listeners(const Program& host,
                                                 const std::vector<bool>& diverted) {
  std::vector<std::vector<bool>> kept;
  for (const Lane& lane : host.lanes) {
    kept.emplace_back();
    for (const Step& step : lane.steps) kept.back().push_back(step.keep);
  }
  for (std::uint32_t outlet = 0; outlet < host.send_channels.size(); ++outlet) {
    const auto inlet =
        std::ranges::find(host.recv_channels, host.send_channels[outlet].tag, &ChannelEnd::tag);
    if (inlet == host.recv_channels.end()) continue;
    const auto writes = [&](const Step& step) {
      return std::ranges::count(step.sinks, outlet) > 0;
    };
    const auto reads = [&](const Step& step) {
      return std::ranges::count(step.sources, inlet - host.recv_channels.begin()) > 0;
    };
    const auto lane_that = [&](const auto& uses) {
      return std::ranges::find_if(
          host.lanes, [&](const Lane& lane) { return std::ranges::any_of(lane.steps, uses); });
    };
    const auto writer = lane_that(writes);
    const auto reader = lane_that(reads);
    if (writer == host.lanes.end() || reader == host.lanes.end()) continue;
    std::vector<bool>& by_writer = kept[writer - host.lanes.begin()];
    const std::vector<Range> written = stream_of(*writer, writes, [&](const Step& step) {
      return step.keep && by_writer[&step - writer->steps.data()];
    });
    const auto only_diverts = [&](const Step& step) {
      return step.sources.size() == 1 && !step.keep && writes_any(diverted, step);
    };
    if (written.empty() || joined(written) != joined(stream_of(*reader, reads, only_diverts)))
      continue;
    for (std::size_t step = 0; step < writer->steps.size(); ++step) {
      if (writes(writer->steps[step])) by_writer[step] = false;
    }
    for (std::size_t step = 0; step < reader->steps.size(); ++step) {
      if (reads(reader->steps[step])) kept[reader - host.lanes.begin()][step] = true;
    }
  }
  return kept;
}

// Only those outlets stay that some step writes.
void drop_unused_outlets(Program& program) {
  std::vector<ChannelEnd> used;
  std::vector<std::optional<std::uint32_t>> numbers(program.send_channels.size());
  for (Lane& lane : program.lanes) {
    for (Step& step : lane.steps) {
      for (std::uint32_t& sink : step.sinks) {
        if (!numbers[sink]) {
          numbers[sink] = used.size();
          used.push_back(std::move(program.send_channels[sink]));
        }
        sink = numbers[sink].value();
      }
    }
  }
  program.send_channels = std::move(used);
}

}  // namespace

// The gather has an order of its own, for which the sums must never wait. So each lane that keeps
// totals leaves that to another, which reads them again once it has them all.
void Plan::gather_for_listeners() {
  constexpr std::size_t kWindow = 2;  // The sums may have taken much room.
  std::vector<std::pair<Range, Flow>> totals;
  for (std::size_t number = 0, written = program_.lanes.size(); number < written; ++number) {
    std::vector<Range> stream =
        stream_of(program_.lanes[number], std::mem_fn(&Step::keep), std::mem_fn(&Step::keep));
    if (stream.empty()) continue;
    const Flow made = local(1);  // Both ends of each work through the same ranges.
    const Flow again = local(1);
    const std::uint32_t outlet = end_of(made, send_channels_, program_.send_channels);
    for (Step& step : program_.lanes[number].steps) {
      if (std::exchange(step.keep, false)) step.sinks.push_back(outlet);
    }
    LaneWriter keeper = lane(self_);
    for (const Range range : stream) keeper.add({.range = range, .from = {made}, .keep = true});
    std::ranges::sort(stream, {}, &Range::offset);
    for (const Range range : stream) {
      keeper.add({.range = range, .from = {Flow::output}, .to = {again}});
      totals.emplace_back(range, again);
    }
  }
  std::ranges::sort(totals, {}, [](const auto& total) { return total.first.offset; });

  gathering_lane_ = program_.lanes.size();
  LaneWriter gathering = lane(self_);
  gather_along(*this, gathering, context_.layout<NearestTree>(problem_.root), kWindow);
  std::vector<Step>& steps = program_.lanes.back().steps;
  for (Step& step : std::exchange(steps, {})) {
    if (step.sources.front() != kInput) {
      steps.push_back(std::move(step));
      continue;
    }
    for (const auto& [range, flow] : totals) {
      step.range = range;
      step.sources = {static_cast<Source>(end_of(flow, recv_channels_, program_.recv_channels))};
      steps.push_back(step);
    }
  }
}

void Plan::end_before_totals(std::size_t first) {
  for (Demand::Ends& flow : std::span(demand_.flows).subspan(first)) flow.ends_before_totals = true;
}

void Plan::add_taps(const Taps& taps, NodeId node) {
  const std::size_t written = demand_.flows.size();
  std::map<std::size_t, Route> chosen;  // By flow. An empty one is left to routing.
  std::unordered_map<NodeId, const Tap*> by_host;
  for (const Tap& tap : taps) {
    by_host[tap.host] = &tap;
    const auto first = static_cast<Flow>(demand_.flows.size());
    for (std::size_t leg = 0; leg < tap.listeners.size(); ++leg) {
      if (!tap.way.empty()) chosen[demand_.flows.size()] = Route(tap.way[leg]);
      demand_.flows.push_back({.from = leg == 0 ? tap.host : tap.listeners[leg - 1],
                               .to = tap.listeners[leg],
                               .bytes = tap.bytes,
                               .window = wide_window() * packet_bytes()});
    }
    if (node == tap.host && !tap.way.empty()) send_sums_first(tap);
    if (shows(tap.host)) follow(tap, first, node);
  }
  for (std::size_t flow = 0; flow < written; ++flow) {
    Demand::Ends& ends = demand_.flows[flow];
    const auto found = by_host.find(ends.from);
    if (found == by_host.end()) continue;
    const Tap& tap = *found->second;
    if (tap.lets_by(ends)) {
      for (const Direction hop : tap.way) chosen[flow].append(hop);
    } else if (tap.diverts(ends)) {
      chosen[flow] = tap.way.empty() ? Route() : Route(tap.way.back());
      ends.from = tap.listeners.back();
      ends.leaves_listener = true;
    }
  }
  const auto is_replaced = [&](const auto& way) { return chosen.contains(way.first); };
  std::erase_if(demand_.chosen, is_replaced);
  std::erase_if(demand_.laid, is_replaced);
  std::ranges::copy_if(chosen, std::back_inserter(demand_.chosen),
                       [](const auto& way) { return !way.second.empty(); });
  self_ = node;
}

// By outlet.
std::vector<bool> Plan::outlets_that(bool (Tap::*is_one)(const Demand::Ends&) const,
                                     const Tap& tap) const {
  std::vector<bool> found;
  for (const ChannelEnd& end : program_.send_channels) {
    const std::optional<std::size_t> flow = declared_flow(end.tag);
    found.push_back(flow && (tap.*is_one)(demand_.flows[*flow]));
  }
  return found;
}

// The host's sums cross the listeners' routers, on the links that those will send totals over. So
// the lane of its totals first passes on its sums, and waits until they have all been read.
void Plan::send_sums_first(const Tap& tap) {
  const Flow queue = local(2);
  const std::uint32_t writer = end_of(queue, send_channels_, program_.send_channels);
  const std::vector<bool> of_sums = outlets_that(&Tap::lets_by, tap);
  const std::vector<bool> of_totals = outlets_that(&Tap::diverts, tap);
  const auto totals = std::ranges::find_if(program_.lanes, [&](const Lane& lane) {
    return std::ranges::any_of(lane.steps, std::bind_front(writes_any, of_totals));
  });
  if (totals == program_.lanes.end()) return;
  std::vector<Step> passing;
  for (Lane& lane : program_.lanes) {
    for (Step& step : lane.steps) {
      if (!writes_any(of_sums, step)) continue;
      const auto reader =
          static_cast<Source>(end_of(queue, recv_channels_, program_.recv_channels));
      passing.push_back({.range = step.in_round(0), .sources = {reader}, .sinks = step.sinks});
      step.sinks = {writer};
    }
  }
  for (auto step = passing.begin(); step != passing.end(); ++step)
    step->await_delivery = step + 1 == passing.end() || step[1].sinks != step->sinks;
  totals->steps.insert(totals->steps.begin(), passing.begin(), passing.end());
}

// Each of the host's lanes that keeps or diverts anything has a subflow, and a lane on each
// listener, with a step for each such step.
void Plan::follow(const Tap& tap, Flow first, NodeId node) {
  const std::vector<bool> diverted = outlets_that(&Tap::diverts, tap);
  std::vector<std::vector<bool>> kept = kept_by_listeners(program_, diverted);
  if (gathering_lane_) {
    for (std::size_t lane = 0; lane < *gathering_lane_; ++lane)
      kept[lane].assign(kept[lane].size(), false);
    for (Step& step : program_.lanes[*gathering_lane_].steps) step.keep = false;
  }
  const auto is_passed = [&](std::size_t lane, std::size_t step) {
    return kept[lane][step] || writes_any(diverted, program_.lanes[lane].steps[step]);
  };
  std::vector<std::size_t> followed;
  for (std::size_t lane = 0; lane < kept.size(); ++lane) {
    const auto steps = std::views::iota(std::size_t{0}, kept[lane].size());
    if (std::ranges::any_of(steps, std::bind_front(is_passed, lane))) followed.push_back(lane);
  }
  const std::size_t lanes = followed.size();
  const std::size_t packets = kWideWindowBytes / (std::max<std::size_t>(lanes, 1) * packet_bytes());
  const std::size_t window = std::clamp<std::size_t>(packets, 1, wide_window()) * packet_bytes();

  // The host is stop 0, and flow `first + n` leaves stop n.
  const bool is_host = node == tap.host;
  const auto stop = static_cast<std::int32_t>(
      is_host ? 0 : std::ranges::find(tap.listeners, node) - tap.listeners.begin() + 1);
  const bool is_last = node == tap.listeners.back();
  const auto add_end = [&](std::vector<ChannelEnd>& ends, std::int32_t leaving, std::size_t lane) {
    const auto flow = static_cast<Flow>(static_cast<std::int32_t>(first) + leaving);
    ends.push_back({.tag = static_cast<std::uint32_t>(subflow(flow, lane)), .window = window});
    return static_cast<std::uint32_t>(ends.size() - 1);
  };
  if (!is_host) program_.recv_channels.clear();
  std::vector<Lane> own;  // A listener's.
  for (std::size_t number = 0; number < lanes; ++number) {
    Lane& lane = program_.lanes[followed[number]];
    const std::uint32_t outlet = add_end(program_.send_channels, stop, number);
    Source inlet = 0;
    if (!is_host) {
      inlet = static_cast<Source>(add_end(program_.recv_channels, stop - 1, number));
      own.push_back({.rounds = lane.rounds,
                     .shares_packets = lane.shares_packets,
                     .priority = lane.priority});
    }
    for (std::size_t place = 0; place < lane.steps.size(); ++place) {
      if (!is_passed(followed[number], place)) continue;
      Step& step = is_host ? lane.steps[place] : own.back().steps.emplace_back(lane.steps[place]);
      const auto goes = [&](std::uint32_t sink) { return diverted[sink] ? !is_last : !is_host; };
      step.sinks.erase(std::ranges::remove_if(step.sinks, goes).begin(), step.sinks.end());
      if (!is_last) step.sinks.push_back(outlet);
      if (is_host) continue;
      step.sources = {inlet};
      step.keep = kept[followed[number]][place];
      step.await_delivery = false;
    }
  }
  if (!is_host) program_.lanes = std::move(own);
  drop_unused_outlets(program_);
}

}  // namespace gridcast::plan
