// Holds the code with which a node's ranks have made one call against the job's. The rules are in
// membership/module_ledger.hpp.
#pragma once

#include "engine/buffers.hpp"
#include "engine/waves.hpp"

namespace gridcast::engine {

void end_if_a_module_differs(const NodeContext& context);

class CodeCheck {
 public:
  // Tells all nodes of the ranks' reloads, ahead of any word of the call.
  CodeCheck(const Waves& waves, std::span<const LocalCall> calls);

  // A node that ends here is not yet prepared, so the call succeeds nowhere.
  void on_matched() const;

 private:
  const Waves& waves_;
  bool combines_data_;
  std::vector<std::pair<Slot, LoadedCode>> codes_;  // Of the ranks that have loaded any.
};

}  // namespace gridcast::engine
