#include "cli/commands.hpp"

namespace gridcast::cli {

Action define_run(CLI::App& /*command*/) {
  return []() -> int { throw std::invalid_argument("run is not built yet"); };
}

}  // namespace gridcast::cli
