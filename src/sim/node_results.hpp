// One simulated node's shared results (see client/library_buffers.hpp).
#pragma once

#include <map>

#include "client/library_buffers.hpp"
#include "sim/simulation.hpp"

namespace gridcast::client {
class ResultArea;
}  // namespace gridcast::client

namespace gridcast::sim {

// Real bytes are mapped as a real rank's are. Where results are reserved instead, each success
// copies the node's to the rank's.
class NodeResults {
 public:
  std::shared_ptr<client::ResultView> open(std::uint64_t key, std::size_t size, engine::Slot slot,
                                           const Setup& setup);

 private:
  std::weak_ptr<client::ResultArea> area_;
  // By key, and by slot for the ranks' own. Reserved addresses are never given back.
  std::map<std::pair<std::uint64_t, std::optional<engine::Slot>>, std::span<std::byte>> reserved_;
};

}  // namespace gridcast::sim
