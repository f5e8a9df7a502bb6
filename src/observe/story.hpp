#pragma once

#include "observe/recording.hpp"

namespace gridcast::observe {

// What failed, where and when: a line for each thing that happened, however many nodes saw it,
// oldest first. Empty if nothing went wrong.
std::vector<std::string> tell_story(std::span<const Recording> recordings);

}  // namespace gridcast::observe
