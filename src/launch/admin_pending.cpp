#include "runtime/admin.hpp"

namespace gridcast::runtime {

// Stands in until the runtime has its admin client.
[[gnu::weak]] std::vector<AdminReply> ask_nodes(std::span<const NodeAddress>, const Key&,
                                                std::span<const AdminQuestion> questions,
                                                Duration) {
  return std::vector<AdminReply>(questions.size(), {std::nullopt, "no admin client yet"});
}

}  // namespace gridcast::runtime
