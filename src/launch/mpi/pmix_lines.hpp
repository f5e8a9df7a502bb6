// What a launcher and its `gridcast-pmix` tell each other, as printable lines on the latter's
// standard input.
//
//   launcher   PmixJob          first
//   server     PmixVariables    once ranks may start
//   server     std::string      all its ranks are in a fence, with this data
//   launcher   std::string      the oldest open fence has ended, with every server's data
#pragma once

#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "gridcast/types.hpp"

namespace gridcast::launch {

struct PmixJob {
  std::string folder;
  std::string name;
  Rank size = 0;
  std::vector<Rank> ranks;
  auto fields() { return std::tie(folder, name, size, ranks); }
};

using PmixVariables = std::map<Rank, std::map<std::string, std::string>>;

}  // namespace gridcast::launch
