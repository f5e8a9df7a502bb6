#include "halo.hpp"

#include <map>
#include <set>

namespace ocean {
namespace {

// Ascending indices go row by row in every tile, so both ends list a message's cells alike.
using CellsByPeer = std::map<gridcast::Rank, std::set<int>>;

void list(const CellsByPeer& cells_by_peer, std::vector<gridcast::PeerCount>& messages,
          std::vector<int>& indices) {
  for (const auto& [peer, cells] : cells_by_peer) {
    messages.push_back({peer, cells.size()});
    indices.insert(indices.end(), cells.begin(), cells.end());
  }
}

}  // namespace

Halo::Halo(gridcast::Communicator world, const Tiling& tiling, const Tile& tile)
    : world_(std::move(world)) {
  CellsByPeer sends;
  CellsByPeer receives;
  tile.area().for_each_cell([&](int row, int column) {
    const int mine = tile.area().index(row, column);
    Area{row, column, 1, 1}.with_halo().for_each_cell([&](int next_row, int next_column) {
      const int next = tile.area().index(next_row, next_column);
      const std::optional<gridcast::Rank> peer = tiling.owner(next_row, next_column);
      if (!peer || peer == world_.rank() || !tile.is_wet(mine) || !tile.is_wet(next)) return;
      sends[*peer].insert(mine);
      receives[*peer].insert(next);
    });
  });
  list(sends, pattern_.sends, sent_);
  list(receives, pattern_.receives, received_);
}

}  // namespace ocean
