#include "plan/steps.hpp"

namespace gridcast::plan {
namespace {

thread_local std::uint64_t taken = 0;

}  // namespace

std::uint64_t steps_taken() { return taken; }
void take_steps(std::uint64_t steps) { taken += steps; }

}  // namespace gridcast::plan
