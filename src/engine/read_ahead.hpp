// Has a call's input fetched from its ranks (see staging.hpp) before the lanes come to need it.
//
// The lanes share a fixed allowance. Where that leaves a lane less than a packet, it fetches only
// what it could send at once, which its channels' windows bound. No lane waits for another's bytes
// to be used, so this adds no deadlock to a program.
#pragma once

#include "base/fifo.hpp"
#include "engine/buffers.hpp"
#include "plan/program.hpp"

namespace gridcast::engine {

class ReadAhead {
 public:
  ReadAhead(std::shared_ptr<const plan::Program> program, Buffers& buffers, Host& host,
            const NodeConfig& config);

  // Nothing is fetched before this, so a call that may not run yet holds no memory.
  void start();
  // For a lane's next fragment, when all else that it needs is there.
  bool is_ready(std::size_t lane, const plan::Step& step, plan::Range range);
  // These three are for a fragment that is ready. Only a custom operation needs the second.
  Payload take_input(std::size_t lane, std::size_t size);
  std::vector<Payload> take_each_input(std::size_t lane, std::size_t size);
  Payload take_output(std::size_t lane, plan::Range range);
  void list_working_set(std::size_t lane, base::WorkingSet& set) const;

 private:
  struct Lane {
    std::size_t round = 0;
    std::size_t next_step = 0;
    plan::Range rest;                           // Of the step before that.
    base::Fifo<std::vector<Combined>> fetches;  // Each is of one or more fragments.
    // What is left of the fetch before those, which has come.
    boost::container::small_vector<Payload, 1> inputs;
    std::size_t bytes = 0;  // Of both.
    Combined output;
  };

  bool fetch_next(std::size_t lane);
  bool has_input(std::size_t lane);
  void note_taken(std::size_t lane, std::size_t size);

  std::shared_ptr<const plan::Program> program_;
  Buffers& buffers_;
  Host& host_;
  std::vector<Lane> lanes_;
  std::size_t allowance_ = 0;       // Of each lane.
  std::size_t full_allowance_ = 0;  // To which it grows.
  std::size_t readers_ = 1;         // The lanes that read the input.
  bool is_crowded_ = false;
  bool has_started_ = false;
};

}  // namespace gridcast::engine
