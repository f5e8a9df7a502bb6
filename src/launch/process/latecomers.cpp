// Processes that run but are not in the job: which they are, and ending those that came too late.
#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "launch/process/local_processes.hpp"

namespace gridcast::launch {

// Such as `until ./model; do ...`. A script that has only a few programs left is let run to its
// end.
void LocalProcesses::end_futile_loops() {
  constexpr int kMostTimes = 5;
  const bootstrap::Mailbox mailbox(scratch_.folder());
  for (auto& [number, node] : nodes_) {
    for (Slot& slot : node.slots) {
      if (!slot.child || !mailbox.take(bootstrap::Mailbox::turned_away(slot.process.number)))
        continue;
      if (++slot.times_turned_away < kMostTimes) continue;
      fmt::print(stderr,
                 "gridcast: ending a script on node {}, which keeps calling join() in a job that "
                 "has finished\n",
                 index(number));
      slot.child->signal(slot.times_turned_away == kMostTimes ? SIGTERM : SIGKILL);
    }
  }
}

// A node restarted as the others finish would wait out the start timeout for a job that is over.
// One that has once got in is no latecomer: it may be saving its state after an eviction.
void LocalProcesses::end_latecomers() {
  constexpr int kTimesAsked = 20;
  std::vector<bootstrap::AdminQuestion> questions;
  for (const auto& [number, node] : nodes_) {
    if (node.starts > 1 && node.running()) questions.push_back({number, bootstrap::AskStatus{}});
  }
  if (questions.empty()) return;
  seeking_latecomers_ = true;
  errands_.ask(questions, [this, questions](const std::vector<bootstrap::AdminReply>& replies) {
    seeking_latecomers_ = false;
    for (std::size_t at = 0; at < questions.size(); ++at) {
      const std::optional<engine::Status>& status = replies[at].status;
      Node& node = nodes_.at(questions[at].node);
      const bool waits_to_join = status && !status->member && !has_joined(node, *status);
      node.times_unadmitted = waits_to_join ? node.times_unadmitted + 1 : 0;
      if (node.times_unadmitted != kTimesAsked) continue;
      // A crash that was never made good is the job's failure.
      if (node.death && node.death->second.status() != 0) {
        kill(node);
        report_not_made_good(node);
      } else {
        node.crashed ? node.signal(SIGKILL) : kill(node);
      }
    }
  });
}

bool LocalProcesses::has_only_stopped_nodes() const {
  return std::ranges::all_of(
      nodes_, [](const auto& it) { return !it.second.running() || it.second.is_stopped(); });
}

void LocalProcesses::kill_the_replaced() {
  for (auto& [number, node] : nodes_) kill_if_replaced_and_stopped(node);
}

void LocalProcesses::wake_the_stopped() {
  for (auto& [number, node] : nodes_) {
    if (!node.paused()) wake(node);
  }
}

bool LocalProcesses::has_a_first_start_outside() const {
  return std::ranges::any_of(nodes_, [this](const auto& it) {
    return it.second.starts == 1 && it.second.running() && !has_joined(it.second, {});
  });
}

bool LocalProcesses::is_incomplete(NodeId number,
                                   const std::function<bool(ProcessNumber)>& has_ended) const {
  const Node& node = nodes_.at(number);
  bool lacks_one = std::ranges::any_of(node.slots, [](const Slot& it) { return !it.child; });
  for (gridcast::Slot slot = 0; slot < ranks_.per_node(); ++slot)
    lacks_one = lacks_one || has_ended(ranks_.number({number, slot}));
  const bootstrap::Mailbox mailbox(scratch_.folder());
  return lacks_one && !node.restart && std::ranges::all_of(node.slots, [&](const Slot& slot) {
           return !slot.child ||
                  mailbox.read(bootstrap::Mailbox::in_join(slot.process.number)) ==
                      bootstrap::Mailbox::join_of(slot.process.pid, ranks_.per_node());
         });
}

bool LocalProcesses::has_a_last_life() const {
  return std::ranges::any_of(
      nodes_, [](const auto& it) { return it.second.running() && it.second.restarts_left == 0; });
}

bool LocalProcesses::has_a_survivor() const {
  return std::ranges::any_of(
      nodes_, [this](const auto& it) { return it.second.running() && has_joined(it.second, {}); });
}

// Since its last start. The count serves where a full disk had no room for the notes.
bool LocalProcesses::has_joined(const Node& node, const engine::Status& status) const {
  const bootstrap::Mailbox mailbox(scratch_.folder());
  return status.successes > 0 || std::ranges::any_of(node.slots, [&](const Slot& slot) {
           return mailbox.read(bootstrap::Mailbox::member(slot.process.number)) ||
                  mailbox.read(bootstrap::Mailbox::outsider(slot.process.number));
         });
}

}  // namespace gridcast::launch
