// A reduce or an allreduce along combs.
#pragma once

#include "plan/patterns/combs/combs.hpp"
#include "plan/plan.hpp"

namespace gridcast::plan {

// That leaves every node room for its windows, whichever links are cut.
std::size_t largest_packet(const Combs& sums, bool has_totals);

// Sums go up one set of combs, which alone decides the bits. For an allreduce, totals come down a
// second set with the same origins.
void write_sums(Plan& plan, const Combs& sums, const Combs* totals);

}  // namespace gridcast::plan
