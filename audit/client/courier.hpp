// A model that trades messages. In each round one thread sends and another receives, with calls
// that block, and all then vote. A round is known by that vote's number, which no message bears.
#pragma once

#include <zlib.h>

#include <filesystem>
#include <thread>

#include "line.hpp"
#include "script.hpp"

namespace audit {

class Courier {
 public:
  using Error = gridcast::Error;

  Courier(gridcast::Communicator world, const auto& options, int file)
      : world_(std::move(world)),
        stop_file_(options.folder / "stop"),
        most_bytes_(options.number("bytes")),
        work_(options.number("work_us")),
        file_(file) {}

  // These two give `none` once the job is over, or else what ended the incarnation.
  Error run_without_checkpoints() {
    for (;;) {
      const Error error = round();
      if (gridcast::needs_rejoin(error) || (error == Error::none && stops_)) return error;
    }
  }

  Error run_with_checkpoints() {
    for (;;) {
      Error error = world_.restore(state()).error();
      if (error == Error::no_checkpoint || error == Error::state_lost)
        error = world_.start_over(state()).error();
      for (stops_ = false; error == Error::none && !stops_;) {
        error = round();
        if (error == Error::none && ++step_ % 3 == 0) error = save(/*is_crossed=*/step_ % 2 == 0);
      }
      if (error == Error::none) {
        AuditLine(file_, "finishing")("pid", ::getpid());
        error = world_.finish().error();
      }
      if (error != Error::restore_needed) return error;
    }
  }

 private:
  struct Letter {
    gridcast::Rank from = 0;
    gridcast::Rank to = 0;
    gridcast::Tag tag = 0;
    std::size_t bytes = 0;
  };

  gridcast::RankState state() { return {{"step", step_}}; }

  // All ranks keep to this order, so no call that blocks waits for a later one.
  std::vector<Letter> draw_letters() const {
    const std::vector<gridcast::Rank> members = world_.members();
    Dice dice(round_);
    std::vector<Letter> letters;
    while (letters.size() < 3 * members.size()) {
      const gridcast::Rank from = members[dice.below(members.size())];
      const gridcast::Rank to = members[dice.below(members.size())];
      for (std::size_t left = 1 + dice.below(4); left > 0; --left) {
        const std::array<std::size_t, 4> limits{1, 300, 40'000, most_bytes_};
        letters.push_back(
            {from, to, dice.below(3), dice.below(limits.at(dice.below(limits.size())))});
      }
    }
    return letters;
  }

  void send(const Letter& letter) {
    const std::uint64_t id = mix(mix(now_ns()) + world_.rank());
    std::vector<Bytef> data(letter.bytes);
    for (std::size_t at = 0; at < data.size(); ++at) data[at] = (id + at * (id | 1)) >> (at % 50);
    AuditLine(file_, "send")("round", round_)("id", id)("to", letter.to)("tag", letter.tag)(
        "bytes", letter.bytes)("crc", crc32_z(0, data.data(), data.size()));
    const gridcast::Outcome outcome = world_.send(
        {.data = std::as_bytes(std::span(data)), .to = letter.to, .tag = letter.tag, .note = id});
    AuditLine(file_, "sent")("round", round_)("id", id)("error", name(outcome.error()));
  }

  Error receive(gridcast::Rank from, gridcast::Tags tags) {
    const gridcast::Outcome outcome = world_.receive(room_, from, tags);
    AuditLine line(file_, "received");
    line("round", round_)("error", name(outcome.error()));
    if (!outcome) return outcome.error();
    line("id", outcome.note())("from", outcome.peer())("tag", outcome.tag());
    line("bytes", outcome.bytes())("crc", crc32_z(0, room_.data(), outcome.bytes()));
    return Error::none;
  }

  Error round() {
    round_ = world_.next_sequence();
    const std::vector<Letter> letters = draw_letters();
    std::jthread sender([&] {
      for (const Letter& letter : letters) {
        if (letter.from == world_.rank()) send(letter);
      }
    });
    const std::uint64_t manner = mix(round_ + world_.rank());
    if (manner % 4 == 0) std::this_thread::sleep_for(work_);
    for (const Letter& letter : letters) {
      if (letter.to == world_.rank())
        receive(manner % 3 == 0 ? gridcast::any_rank : letter.from, gridcast::any_tag);
    }
    sender.join();
    return vote();
  }

  Error vote() {
    std::array<std::int64_t, 1> stops{std::filesystem::exists(stop_file_)};
    const gridcast::Outcome outcome = world_.allreduce(stops, stops, gridcast::Op::min);
    std::uint64_t conflicts = 0;
    for (const auto& link : world_.statistics().links) conflicts += link.conflicts;
    AuditLine(file_, "vote")("round", round_)("error", name(outcome.error()))("conflicts",
                                                                              conflicts);
    stops_ = outcome && stops[0] != 0 && std::ssize(outcome.members()) == world_.size();
    return outcome.error();
  }

  // One that a message crosses must be refused.
  Error save(bool is_crossed) {
    round_ = world_.next_sequence();
    const Letter letter{.to = static_cast<gridcast::Rank>(step_ % world_.size()), .bytes = 8};
    if (is_crossed && world_.rank() == letter.from) send(letter);
    const Error error = world_.save(state()).error();
    AuditLine(file_, "saved")("round", round_)("error", name(error))("crossed", is_crossed);
    if (!is_crossed || error != Error::refused) return error;
    if (world_.rank() == letter.to) receive(letter.from, letter.tag);
    return world_.barrier().error();
  }

  gridcast::Communicator world_;
  std::filesystem::path stop_file_;
  std::size_t most_bytes_;
  std::chrono::microseconds work_;
  int file_;
  std::vector<Bytef> room_ = std::vector<Bytef>(most_bytes_ + 40'000);
  std::uint64_t round_ = 0;
  std::uint64_t step_ = 0;
  bool stops_ = false;
};

}  // namespace audit
