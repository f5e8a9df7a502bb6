#pragma once

#include <ostream>

#include "observe/recording.hpp"

namespace gridcast::observe {

// In the Trace Event format, which ui.perfetto.dev opens. Each node is a process, with a track for
// each of its ranks, for each outgoing link, and for its protocols.
void write_trace(std::span<const Recording> recordings, std::ostream& out);

}  // namespace gridcast::observe
