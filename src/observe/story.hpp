#pragma once

#include "observe/recording.hpp"
#include "observe/wording.hpp"

namespace gridcast::observe {

// What failed, where and when: a line for each thing that happened, however many nodes saw it,
// oldest first. Empty if nothing went wrong.
std::vector<std::string> tell_story(std::span<const Recording> recordings, const Hosts& hosts = {});

}  // namespace gridcast::observe
