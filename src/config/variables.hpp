// Members of an ensemble often have equal arguments, and differ in a variable or in their folder,
// which counts as the variable PWD. So these are part of a command, and founders compare them.
//
// Where a launcher, srun or mpirun started the processes, only what a script has changed since
// counts. Otherwise all variables do, but for those of a login and those that `may-differ` names.
// One that is missing from those lists costs a refusal that names it, and never a wrong sum.
#pragma once

#include "config/key.hpp"
#include "os/command_line.hpp"

namespace gridcast::config {

// A text that is equal for equal variables, and fits in a greeting. It shows no value, even to a
// guess, without the key.
std::string variables_digest(const os::Environment& own, const os::Environment& inherited,
                             std::string_view may_differ, const Key& key);

// For two unequal digests: which variables differ, and what to do.
std::string explain_variables(std::string_view own, std::string_view other);

}  // namespace gridcast::config
