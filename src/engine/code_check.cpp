#include "engine/code_check.hpp"

#include <fmt/format.h>

#include "membership/agreement.hpp"

namespace gridcast::engine {
namespace {

// By any other call, a rank that has reloaded may be telling the rest to do so.
bool combines_data(const CollectiveArgs& call) {
  if (call.part_of || !call.is_last_of_its_number()) return false;
  switch (call.collective) {
    case Collective::broadcast:
    case Collective::scatter:
    case Collective::split:
    case Collective::leave:
      return false;
    default:
      return true;
  }
}

}  // namespace

void end_if_a_module_differs(const NodeContext& context) {
  if (const std::optional<std::string>& odd = context.agreement->modules().odd_one()) {
    context.host.end_node(fmt::format(
        "it and the job have loaded different builds of `{}`. If that is on purpose, give all of "
        "the job --programs-differ, or GRIDCAST_PROGRAMS_DIFFER=true",
        *odd));
  }
}

CodeCheck::CodeCheck(const Waves& waves, std::span<const LocalCall> calls)
    : waves_(waves), combines_data_(combines_data(*calls.front().issue)) {
  if (calls.front().issue->collective == Collective::barrier) return;  // It has no data.
  for (const LocalCall& call : calls) {
    const LoadedCode& code = call.issue->code;
    if (code.latest_load != 0) codes_.emplace_back(call.slot, code);
    if (!combines_data_) continue;
    for (const LoadedModule& reload : code.reloads) {
      const membership::ReloadInCall own{
          waves.context.epoch, static_cast<std::uint64_t>(waves.view.id), waves.sequence, reload};
      if (waves.context.agreement->modules().is_news(own))
        waves.context.agreement->spread_modules({.in_calls = {own}}, std::nullopt);
    }
  }
}

void CodeCheck::on_matched() const {
  for (const auto& [slot, code] : codes_) {
    membership::ModuleLedger& ledger = waves_.context.agreement->modules();
    ledger.judge_first_loads(slot, code);
    if (combines_data_) {
      ledger.judge_against_reloads(slot, code, waves_.context.epoch,
                                   static_cast<std::uint64_t>(waves_.view.id));
    }
    end_if_a_module_differs(waves_.context);
  }
}

}  // namespace gridcast::engine
