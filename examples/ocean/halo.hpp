// A tile's halo, as an exchange.
//
// Two ranks trade just those of their wet cells that touch, by a side or a corner. So messages
// differ in length along a coast, and a rank that has only land has none.
#pragma once

#include "interrupted.hpp"
#include "tile.hpp"

namespace ocean {

class Halo {
 public:
  Halo(gridcast::Communicator world, const Tiling& tiling, const Tile& tile);

  // A collective. It brings the halo of a Field, or of the cells, up to date.
  template <class T>
  void fill(std::vector<T>& field) {
    std::vector<T> outgoing(sent_.size());
    std::vector<T> incoming(received_.size());
    for (std::size_t i = 0; i < sent_.size(); ++i) outgoing[i] = field[sent_[i]];
    require(world_.exchange(pattern_, outgoing, incoming));
    for (std::size_t i = 0; i < received_.size(); ++i) field[received_[i]] = incoming[i];
  }

 private:
  gridcast::Communicator world_;
  gridcast::Pattern pattern_{"halo", {}, {}};
  // Indices in a field, in the order of the pattern's messages.
  std::vector<int> sent_;
  std::vector<int> received_;
};

}  // namespace ocean
