// Who sends how much to whom in an `exchange` step, worked out without the library.
#pragma once

#include "workload/call_params.hpp"

namespace gridcast::workload {

// A step has one pattern for its whole life, which lists absent ranks too.
class ExchangePeers {
 public:
  struct Incoming {
    PeerCount message;
    std::size_t origin = 0;  // In the sender's input, in elements.
  };

  explicit ExchangePeers(const CallParams& call);

  std::vector<PeerCount> sends(Rank rank) const;
  std::vector<Incoming> receives(Rank rank) const;
  // Calls visit(from, to, elements) for each pair of the members' homes that trade, ascending.
  void for_each_trade(std::span<const Rank> members,
                      const std::function<void(NodeId, NodeId, std::size_t)>& visit) const;

 private:
  // A rank's neighbours are numbered: its sides by Direction, its corners, and its mirror image.
  static constexpr std::size_t kAcrossFold = 8;
  static constexpr std::size_t kNeighbours = 9;

  std::optional<Rank> beside(std::optional<Rank> rank, Direction side) const;
  std::optional<Rank> mirror_image(Rank rank) const;
  // Whom the rank's message of that number goes to, or who sends its own of that number to the
  // rank.
  std::optional<Rank> neighbour(Rank rank, std::size_t number, bool is_sent) const;
  std::size_t count_for(Rank from, std::size_t number) const;
  std::size_t first_block(Rank from) const { return mix(key_, from) % size_; }

  const WorkloadStep& step_;
  RankGroup group_;
  std::size_t size_;
  std::uint64_t key_;
  // For "all": where each block starts, twice over. Each rank's input begins at one of its own.
  std::vector<std::size_t> starts_;
};

}  // namespace gridcast::workload
