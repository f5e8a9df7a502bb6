// One call of a timestep, with its buffers. step_model.py works out what it must give.
#pragma once

#include <zlib.h>

#include <bit>
#include <string>

#include "script.hpp"

namespace audit {

// A line of the file `script`, which step_job.py writes.
struct ScriptLine {
  int index = 0;
  int turn = 0;
  std::string op;
  std::string comm;
  std::size_t count = 0;
  Rank root = 0;
};

inline std::uint32_t digest_of_words(std::span<const std::uint64_t> words, std::uint32_t from = 0) {
  if (words.empty()) return from;
  return crc32_z(from, reinterpret_cast<const Bytef*>(words.data()), words.size_bytes());
}

class StepCall {
 public:
  static constexpr std::uint64_t kBlank = 0xa5a5a5a5a5a5a5a5;

  StepCall(const ScriptLine& line, const gridcast::Communicator& comm) : line_(line) {
    const Rank rank = comm.rank();
    const Rank me = comm.world_rank(rank);
    const int size = comm.size();
    const std::size_t one = line.count;
    const std::size_t all = one * size;
    const bool is_root = rank == line.root;
    const auto shape = [&](Collective collective, std::size_t in, std::size_t out) {
      collective_ = collective;
      input_.resize(in);
      output_.assign(out, kBlank);
    };
    const std::string& op = line.op;
    if (op == "sum" || op == "float") shape(Collective::allreduce, one, one);
    if (op == "exact") shape(Collective::allreduce, one * (2 + me % 5), one);
    if (op == "broadcast") shape(Collective::broadcast, is_root ? one : 0, is_root ? 0 : one);
    if (op == "reduce") shape(Collective::reduce, one, is_root ? one : 0);
    if (op == "scatter") shape(Collective::scatter, is_root ? all : 0, one);
    if (op == "gather") shape(Collective::gather, one, is_root ? all : 0);
    if (op == "allgather") shape(Collective::allgather, one, all);
    if (op == "reduce_scatter") shape(Collective::reduce_scatter, all, one);
    if (op == "alltoall") shape(Collective::alltoall, all, all);
    if (op == "halo") shape(Collective::halo, 4 * one, 4 * one);
    if (op == "exchange") {
      shape(Collective::exchange, 2 * one, 2 * one);
      pattern_ = {"line " + std::to_string(line.index),
                  {{(rank + line.root) % size, one}, {size - 1 - rank, one}},
                  {{(rank + size - line.root) % size, one}, {size - 1 - rank, one}}};
    }
    fill(me, comm.world_rank((rank + 1) % size));
    sent_ = digest_of_words(input_);
  }

  gridcast::Call call() {
    using gridcast::Communicator;
    if (line_.op == "exchange") return Communicator::typed(pattern_, input_, output_);
    const bool has_root = collective_ == Collective::broadcast ||
                          collective_ == Collective::reduce || collective_ == Collective::scatter ||
                          collective_ == Collective::gather;
    auto call = Communicator::typed(collective_, input_, output_, has_root ? line_.root : 0);
    if (line_.op == "float" || line_.op == "exact") call.type = Type::f64;
    if (line_.op == "exact") call.op = Op::exact;
    return call;
  }

  const ScriptLine& line() const { return line_; }
  std::uint32_t output() const { return digest_of_words(output_); }
  bool is_intact() const { return digest_of_words(input_) == sent_; }
  bool is_zeroed() const { return std::ranges::count(output_, 0) == std::ssize(output_); }
  // Of a float sum, whose bits no model can know.
  double total() const {
    double total = 0;
    if (line_.op != "float") return total;
    for (const std::uint64_t word : output_) total += std::bit_cast<double>(word);
    return std::isfinite(total) ? total : 1e300;
  }

 private:
  // Most runs of an exact sum have a huge term, which only the rank before cancels.
  void fill(Rank me, Rank next) {
    const std::uint64_t key = mix(mix(line_.index) + me);
    const bool is_real = line_.op == "float" || line_.op == "exact";
    const std::uint64_t spread = line_.op == "exact" ? 120 : 8;
    for (std::size_t at = 0; at < input_.size(); ++at) {
      std::uint64_t word = (key + at) * 0x9e3779b97f4a7c15;
      word ^= word >> 29;
      if (is_real) {
        const auto whole = static_cast<double>(static_cast<std::int64_t>(word) >> 11);
        word = std::bit_cast<std::uint64_t>(std::ldexp(whole, int(word % spread) - 52));
      }
      input_[at] = word;
    }
    for (std::size_t at = 0; line_.op == "exact" && at < input_.size(); at += 2 + me % 5) {
      if (me % 5 > 1) input_[at] = std::bit_cast<std::uint64_t>(1e300 * me);
      if (next % 5 > 1) input_[at + 1] = std::bit_cast<std::uint64_t>(-1e300 * next);
    }
  }

  ScriptLine line_;
  Collective collective_ = Collective::barrier;
  gridcast::Pattern pattern_;
  std::vector<std::uint64_t> input_;
  std::vector<std::uint64_t> output_;
  std::uint32_t sent_ = 0;
};

}  // namespace audit
