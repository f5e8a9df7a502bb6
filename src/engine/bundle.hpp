// Data packets of one call that travel as one, because they were ready together for the same way.
//
// Where nodes share cores, most of what a packet costs is the wake-up that it needs, and a port
// makes up for a late one only by two packets' time. Coded packets are short, so by themselves they
// need as many wake-ups as raw ones, in less time. journal/decisions/bundles.md has the figures.
//
//   bundle = for each part: tag, amount, opcode and size (4 bytes each), and the payload
//
// Its label is its first part's, but for the opcode. So a lost bundle looks like a lost first part,
// and channel.hpp says how the others then go again.
#pragma once

#include <boost/container/small_vector.hpp>

#include "fabric/packet.hpp"

namespace gridcast::engine {

struct BundlePart {
  fabric::Label label;
  fabric::Payload payload;
};
using BundleParts = boost::container::small_vector<BundlePart, 4>;

// They are real bytes, and their labels differ only in what the bundle notes. One goes as it is.
BundlePart bundle(BundleParts&& parts);
// The parts' payloads are slices. Of a bundle that has lost its payload or does not parse, it gives
// only the first part's label.
BundleParts unbundle(const fabric::Label& label, const fabric::Payload& payload);

}  // namespace gridcast::engine
