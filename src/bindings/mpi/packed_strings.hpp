// All ranks' strings as one short word, which any launcher's store can hold.
//
// Ranks of one machine say much the same. So each string is written as what it changes in the one
// before, and a run of equal strings is written once.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace gridcast::mpi {

// In letters, digits and the signs "%,:".
std::string pack_strings(const std::vector<std::string>& strings);
std::vector<std::string> unpack_strings(std::string_view word);

}  // namespace gridcast::mpi
