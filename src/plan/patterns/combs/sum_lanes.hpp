// A reduce or an allreduce along combs.
#pragma once

#include "plan/patterns/combs/combs.hpp"
#include "plan/plan.hpp"

namespace gridcast::plan {

// A share moves in pieces, and a ring has only one piece in flight for each trunk. Were that one
// packet a link, every late wake-up would stall the whole ring.
inline constexpr std::size_t kPacketsOnLink = 4;
inline std::size_t packets_in_piece(const Combs& combs) {
  return kPacketsOnLink * combs.columns_per_trunk();
}

// The largest whose windows fit, whichever links are cut.
std::size_t largest_element(const PlanContext& context, const Combs& sums, const Combs* totals);

// Sums go up one set of combs, which alone decides the bits. For an allreduce, totals come down a
// second set with the same origins. Packets are made smaller if the windows would not fit.
void write_sums(Plan& plan, const Combs& sums, const Combs* totals);

}  // namespace gridcast::plan
