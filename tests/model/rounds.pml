/* The commit by rounds, after src/engine/rounds.hpp and commit.cpp, message by message on two rows
 * of -DCOLUMNS nodes. recovery.pml reduces a commit to what it lets a node know, and the assertions
 * here are that the rounds let it know just that.
 *
 * Any nodes may stray: their calls differ, and may be of a kind that has no rounds. A node may lose
 * patience at any moment, and send its call up the tree too. If some node strays, the root must
 * find that. Otherwise all must commit. A node that stops is only another interleaving. */

#define N (2 * COLUMNS)
#define ALL ((1 << N) - 1)
#define self _pid
#define ROW (((1 << COLUMNS) - 1) << (self / COLUMNS * COLUMNS))
#define COLUMN ((1 | 1 << COLUMNS) << (self % COLUMNS))
/* The call tree: along the first row from node 0, and down each column. */
#define CHILDREN (self >= COLUMNS -> 0 : (1 << (self + COLUMNS)) | (self == 0 -> ROW - 1 : 0))
#define has(set) (((set) >> self) & 1)
#define add(set) set = set | 1 << self
#define heard(set, line) (((set) & (line)) == (line))

/* Who has sent each message. It is heard at any later moment. */
byte called_in_row, called_in_column, prepared_in_row, prepared_in_column, called;
byte strays, row_differs, subtree_differs;
byte matched, prepared, committed;

active [N] proctype node() {
  if
  :: add(called_in_row)
  :: d_step { add(strays); add(called_in_row) }
  :: add(strays)
  fi;
end:
  do
  :: d_step { heard(called_in_row, ROW) && !has(called_in_column) ->
              row_differs = row_differs | ((strays & ROW) != 0) << self; add(called_in_column) }
  :: d_step { heard(called_in_column, COLUMN) && !(row_differs & COLUMN) && !has(matched) ->
              assert(called_in_row == ALL && !strays); add(matched) }
  :: d_step { has(matched) && !has(prepared) -> add(prepared); add(prepared_in_row) }
  :: d_step { heard(prepared_in_row, ROW) && !has(prepared_in_column) -> add(prepared_in_column) }
  :: d_step { heard(prepared_in_column, COLUMN) && !has(committed) ->
              assert(prepared == ALL); add(committed) }
  :: d_step { !has(matched) && heard(called, CHILDREN) && !has(called) ->
              subtree_differs = subtree_differs | (has(strays) || subtree_differs & CHILDREN) << self;
              add(called) }
  od
}

active proctype judge() {
  timeout;
  assert(strays && subtree_differs & 1 || committed == ALL)
}
