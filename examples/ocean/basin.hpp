// The whole ocean's coasts, and what drives it. None of this depends on how it is divided.
#pragma once

#include <vector>

#include "tiling.hpp"

namespace ocean {

// Checkpoints hold these numbers.
enum class Coast : int { islands = 0, islands_and_mainland = 1 };

struct Basin {
  Size size;
  Coast coast = Coast::islands_and_mainland;

  bool is_land(int row, int column) const;
  // A hump of water in the east, with which a run begins.
  double first_height(int row, int column) const;
  // The height that the tide imposes on each row of the western edge.
  std::vector<double> tide(int step) const;
  // The eastward push of the wind, in m/s^2.
  double wind(int row, int column, int step) const;
};

}  // namespace ocean
