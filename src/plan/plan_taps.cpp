// The part of Plan that puts listeners into what an algorithm has written. See taps.hpp.
#include <algorithm>

#include "plan/plan.hpp"

namespace gridcast::plan {
namespace {

bool is_diverted(const std::vector<bool>& diverted, const Step& step) {
  return std::ranges::any_of(step.sinks, [&](std::uint32_t sink) { return diverted[sink]; });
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

void Plan::add_taps(const Taps& taps, NodeId node) {
  const std::size_t written = demand_.flows.size();
  std::unordered_map<NodeId, const Tap*> tap_of;
  for (const Tap& tap : taps) {
    tap_of[tap.host] = &tap;
    const auto first = static_cast<std::int32_t>(demand_.flows.size());
    for (NodeId from = tap.host; const NodeId to : tap.listeners) {
      demand_.flows.push_back({.from = std::exchange(from, to),
                               .to = to,
                               .bytes = tap.bytes,
                               .window = wide_window() * packet_bytes()});
    }
    if (shows(tap.host)) follow(tap, static_cast<Flow>(first), node);
  }
  for (std::size_t flow = 0; flow < written; ++flow) {
    Demand::Ends& ends = demand_.flows[flow];
    const auto tap = tap_of.find(ends.from);
    if (tap == tap_of.end() || !tap->second->diverts(ends)) continue;
    ends.from = tap->second->listeners.back();
    ends.leaves_listener = true;
  }
  const auto has_moved = [this](const auto& way) {
    return demand_.flows[way.first].leaves_listener;
  };
  std::erase_if(demand_.chosen, has_moved);
  std::erase_if(demand_.laid, has_moved);
  self_ = node;
}

// Each of the host's lanes that keeps or diverts anything has a subflow, and a lane on each
// listener, with a step for each such step.
void Plan::follow(const Tap& tap, Flow first, NodeId node) {
  std::vector<bool> diverted;
  for (const ChannelEnd& end : program_.send_channels) {
    const std::optional<std::size_t> flow = declared_flow(end.tag);
    diverted.push_back(flow && tap.diverts(demand_.flows[*flow]));
  }
  const auto is_passed = [&](const Step& step) { return step.keep || is_diverted(diverted, step); };
  const auto is_followed = [&](const Lane& lane) {
    return std::ranges::any_of(lane.steps, is_passed);
  };
  const auto lanes = static_cast<std::size_t>(std::ranges::count_if(program_.lanes, is_followed));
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
  if (!is_host) {
    std::erase_if(program_.lanes, std::not_fn(is_followed));
    program_.recv_channels.clear();
  }
  std::size_t number = 0;
  for (Lane& lane : program_.lanes) {
    if (!is_followed(lane)) continue;
    const std::uint32_t outlet = add_end(program_.send_channels, stop, number);
    if (!is_host) {
      std::erase_if(lane.steps, std::not_fn(is_passed));
      const auto inlet = static_cast<Source>(add_end(program_.recv_channels, stop - 1, number));
      for (Step& step : lane.steps) {
        step.sources = {inlet};
        step.await_delivery = false;
      }
      lane.pace = {};
      lane.paces_steps = false;
    }
    for (Step& step : lane.steps) {
      if (!is_passed(step)) continue;
      const auto goes = [&](std::uint32_t sink) { return diverted[sink] ? !is_last : !is_host; };
      step.sinks.erase(std::ranges::remove_if(step.sinks, goes).begin(), step.sinks.end());
      if (!is_last) step.sinks.push_back(outlet);
    }
    ++number;
  }
  drop_unused_outlets(program_);
}

}  // namespace gridcast::plan
