// A benchmark's named run has its script among its program's words. So the script's encoding is
// stored, and each earlier one must still be recognised.
#pragma once

#include "workload/script.hpp"

namespace gridcast::workload {

// As b901ad5f and 05d548f0 wrote it. None if it uses anything that those lacked.
std::optional<std::string> line_in_first_form(const Script& script);

}  // namespace gridcast::workload
