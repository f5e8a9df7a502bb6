// An exchange or an alltoallv in a meeting (meetings.hpp). Each rank shows the list of what it
// sends, and then its input.
//
// The lists are not compared one by one, since every rank would have to read them all. Each rank
// adds up a hash of each message that it sends, less that of each that it expects. Only if all
// those balances cancel out do the messages pair off. Otherwise the node finds who differs.
#pragma once

#include "runtime/meetings.hpp"

namespace gridcast::runtime {

// `most` is what a place can hold.
bool messages_fit(const client::Meeting& meeting, std::size_t most);
void show_messages(const client::Meeting& meeting, MeetingRoom::Place& own);
bool messages_pair_off(const MeetingRoom::Side& side);
void take_messages(const client::Meeting& meeting, const MeetingRoom::Side& side);

}  // namespace gridcast::runtime
