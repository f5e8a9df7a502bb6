// The command that brings a lost machine back to its run, ready to be given to a shell.
#pragma once

#include <map>
#include <vector>

#include "bootstrap/mailbox.hpp"

namespace gridcast::launch {

using WaysBack = std::map<std::string, std::string>;  // By the machine's name.

// `command` is that of a founder: the program, its subcommand, and the rest.
std::string way_back(std::vector<std::string> command, config::RunId run);

void leave_ways_back(const bootstrap::Mailbox& mailbox, const WaysBack& ways);
WaysBack read_ways_back(const bootstrap::Mailbox& mailbox);

// "run this on HOST: gridcast run --rejoin RUN ...". Nothing may follow it on its line.
std::string advice_on_return(const WaysBack& ways, const std::string& host, config::RunId run);

}  // namespace gridcast::launch
