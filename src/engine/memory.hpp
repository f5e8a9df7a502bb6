// How a node reaches its ranks' buffers. The engine never looks inside a payload, so a simulation
// can put provenance there instead of bytes.
#pragma once

#include "engine/commands.hpp"
#include "fabric/payload.hpp"

namespace gridcast::engine {

using fabric::Payload;

class Memory {
 public:
  virtual ~Memory() = default;

  virtual Payload read(Slot slot, Address address, std::size_t size) = 0;
  virtual void write(Slot slot, Address address, const Payload& payload) = 0;
  // left (op) right, with the operation of the call that `slot` made.
  virtual Payload combine(Slot slot, const Issue& call, const Payload& left,
                          const Payload& right) = 0;
  virtual Payload join(std::span<const Payload> parts) = 0;
};

// Real bytes, with every rank in this process.
class LocalMemory : public Memory {
 public:
  Payload read(Slot slot, Address address, std::size_t size) override;
  void write(Slot slot, Address address, const Payload& payload) override;
  Payload combine(Slot slot, const Issue& call, const Payload& left, const Payload& right) override;
  Payload join(std::span<const Payload> parts) override;
};

}  // namespace gridcast::engine
