/* One stream of one collective, across lost packets and new maps, after src/engine/channel.cpp,
 * src/engine/transfer.cpp and src/fabric/link_session.cpp. recovery.pml has the agreement itself, so
 * here a new map is only this: both nodes freeze, there is a verdict, and each installs it.
 *
 * The writer's packets cross a link that numbers them, and sends again the header of any that may
 * have been lost. Each map routes them over the other of two such links, where an earlier map's
 * packets may still be. Whatever the reader sends arrives in order within its map, as control
 * packets do. The reader leads the commit: the writer says `prepared`, and hears `committed`.
 *
 * -DPACKETS is the stream's length, -DWINDOW the writer's allowance, and -DFAULTS how many resets,
 * single losses and new maps may happen, at any moments. The assertions are the promises. */

#define WRITER 0
#define READER 1
#define ROOM (WINDOW + 2)
#define route(node) (epoch[node] % 2)
#define works(node) (!frozen[node] && !succeeded[node])

mtype = { data, header_only, credit, resend, prepared, committed };

typedef Link {
  chan wire = [2 * ROOM] of { byte, mtype, byte, byte, byte };  /* Number, and then as below. */
  chan unacknowledged = [2 * ROOM] of { mtype, byte, byte };    /* Kind, epoch and position. */
  byte acknowledged; byte received
};
Link links[2];
chan back = [(FAULTS + 1) * ROOM] of { mtype, byte, byte };  /* Kind, epoch and amount. */

byte epoch[2];
bit frozen[2], is_prepared[2], succeeded[2];
byte decided;       /* The latest map. */
bit decided_success;
byte faults;

/* The writer keeps the packets from `credited` to `written`, and sends `next` next. The contents of
 * a packet are its place in the stream. */
byte written, credited, next;
bit awaits_resend;
byte received, read;
bit writer_said_prepared;

hidden byte number, kind, its_epoch, position, contents, i, count;

inline transmit(what, at, bytes) {
  i = route(WRITER);
  links[i].wire!links[i].acknowledged + len(links[i].unacknowledged), what, epoch[WRITER], at, bytes;
  links[i].unacknowledged!what, epoch[WRITER], at
}

/* The link holds no payload, so a data packet goes again as its header alone. */
inline go_back(l) {
  count = len(links[l].unacknowledged);
  for (i : 0 .. count - 1) {
    links[l].unacknowledged?kind, its_epoch, position;
    links[l].unacknowledged!kind, its_epoch, position;
    links[l].wire!links[l].acknowledged + i, (kind == data -> header_only : kind), its_epoch,
                  position, 0
  }
}

inline lose_all(l) {
  do
  :: nempty(links[l].wire) -> links[l].wire?_, _, _, _, _
  :: empty(links[l].wire) -> break
  od
}

inline tell_writer(what, amount) { assert(nfull(back)); back!what, epoch[READER], amount }

inline succeed(node) {
  assert(read == PACKETS);  /* A success has the whole result. */
  succeeded[node] = 1
}

inline on_packet() {
  if
  :: kind == prepared -> writer_said_prepared = 1
  :: kind == header_only && position == received -> tell_writer(resend, received)
  :: kind == data && position == received ->
     assert(contents == received);     /* Each byte once, and in order. */
     received++;
     assert(received - read <= WINDOW) /* In a fixed window of memory. */
  :: else ->
     /* Once the reader has it all, no copy is left on its route to meet a later plan's packets. */
     assert(kind != data || received < PACKETS)
  fi
}

inline on_control() {
  if
  :: kind == credit -> assert(position >= credited); credited = position
  :: kind == resend ->
     assert(position >= credited && position <= written);  /* The writer still has it. */
     awaits_resend = 0; next = position
  :: kind == committed -> succeed(WRITER)
  fi
}

/* The commit starts afresh, and the stream goes on from the reader's position. */
inline install(node) {
  epoch[node] = decided; frozen[node] = 0; is_prepared[node] = 0;
  if
  :: decided_success -> succeed(node)
  :: !decided_success && node == WRITER -> awaits_resend = 1; next = written
  :: !decided_success && node == READER ->
     writer_said_prepared = 0;
     if :: read > 0 -> tell_writer(credit, read) :: else fi;
     if :: received < PACKETS -> tell_writer(resend, received) :: else fi
  fi
}

#define may_fail (faults < FAULTS)
#define is_current(node) (epoch[node] == decided)
#define has_room(l) (len(links[l].wire) < ROOM && len(links[l].unacknowledged) < 2 * ROOM)

proctype Writer() {
end:
  do
  :: d_step { works(WRITER) && written < PACKETS && written - credited < WINDOW ->
              written++; next = (awaits_resend -> written : next) }
  :: d_step { works(WRITER) && next < written && has_room(route(WRITER)) ->
              transmit(data, next, next); next++ }
  :: d_step { works(WRITER) && !is_prepared[WRITER] && written == PACKETS && next == written &&
              has_room(route(WRITER)) -> is_prepared[WRITER] = 1; transmit(prepared, 0, 0) }
  /* A later map's packets wait for it. The reader installs no map before the writer has frozen. */
  :: d_step { nempty(back) && !(frozen[WRITER] && back?[_, eval(epoch[WRITER] + 1), _]) ->
              back?kind, its_epoch, position;
              if :: its_epoch == epoch[WRITER] && works(WRITER) -> on_control() :: else fi; skip }
  od
}

proctype Reader() {
end:
  do
  :: d_step { works(READER) && read < received -> read++; tell_writer(credit, read) }
  :: d_step { works(READER) && !is_prepared[READER] && read == PACKETS -> is_prepared[READER] = 1 }
  :: d_step { works(READER) && is_prepared[READER] && writer_said_prepared ->
              succeed(READER); tell_writer(committed, 0) }
  od
}

proctype Cable(byte l) {
end:
  do
  :: d_step { nempty(links[l].wire) && !links[l].wire?[_, _, eval(epoch[READER] + 1), _, _] ->
              links[l].wire?number, kind, its_epoch, position, contents;
              if
              :: number == links[l].received ->
                 links[l].received++;
                 if :: its_epoch == epoch[READER] && works(READER) -> on_packet() :: else fi
              :: else
              fi; skip }
  :: d_step { links[l].acknowledged < links[l].received ->
              links[l].acknowledged++; links[l].unacknowledged?_, _, _ }
  /* A gap shows, at the latest in a heartbeat, and the far end asks for all that is unacknowledged. */
  :: d_step { empty(links[l].wire) &&
              links[l].received < links[l].acknowledged + len(links[l].unacknowledged) ->
              go_back(l); skip }
  :: d_step { may_fail && nempty(links[l].wire) -> faults++; links[l].wire?_, _, _, _, _ }
  :: d_step { may_fail && nempty(links[l].unacknowledged) -> faults++; lose_all(l); go_back(l); skip }
  od
}

proctype Recovery(byte node) {
end:
  do
  :: d_step { !frozen[node] && is_current(node) && frozen[1 - node] && is_current(1 - node) ->
              frozen[node] = 1; decided++;
              decided_success = succeeded[WRITER] || succeeded[READER] ||
                                is_prepared[WRITER] && is_prepared[READER] }
  :: d_step { may_fail && !frozen[WRITER] && !frozen[READER] -> faults++; frozen[node] = 1 }
  :: d_step { !is_current(node) -> install(node); skip }
  od
}

init {
  atomic {
    run Writer(); run Reader(); run Cable(0); run Cable(1); run Recovery(WRITER); run Recovery(READER)
  };
  faults = FAULTS;  /* At any moment: the faults are over. */
  timeout;
  assert(succeeded[WRITER] && succeeded[READER])  /* Nothing hangs. */
}
