! usage: parts CASE, on two ranks. Parts of elements that gfortran describes as the whole elements.
program parts
  use, intrinsic :: iso_c_binding
  use gridcast
  implicit none
  type :: cell
    sequence
    real(8) :: depth, salt
    complex(8) :: wave
    character(8) :: name
    integer :: level
    logical :: wet
  end type
  type :: height
    real(8) :: metres
  end type
  type :: label
    character(8) :: text
  end type
  ! gfortran would pass a packed copy of a plain pointer that it has seen pointed at a part.
  type :: views
    real(8), pointer :: reals(:)
    complex(8), pointer :: waves(:)
    character(8), pointer :: names(:)
    integer, pointer :: levels(:)
    logical, pointer :: wet(:)
  end type
  type :: deferred_view
    character(:), pointer :: names(:)
  end type
  type :: model
    complex(8), allocatable :: waves(:)
    complex(4) :: ripples(2, 2)
  end type
  type(cell), allocatable, target :: cells(:)
  type(height), allocatable, target :: heights(:)
  type(label), allocatable, target :: labels(:)
  complex(8), allocatable, target :: waves(:)
  type(cell) :: before(3)
  type(views) :: view
  type(model) :: state
  type(gridcast_comm) :: world
  type(gridcast_outcome) :: outcome
  character(40) :: which
  integer :: rank, i
  save  ! Or the leak checker would lose sight of the arrays.

  call gridcast_join(world)
  rank = world%rank()
  before = [(cell_of(rank, i), i=1, 3)]
  allocate (cells(3), waves(3), state%waves(3))
  cells = before
  waves = before%wave
  state%waves = waves
  state%ripples = cmplx(waves(1), kind=4)
  call get_command_argument(1, which)
  if (which == "pointers") call pointers()
  if (which == "whole_pointers") call whole_pointers()
  if (which == "pointer_in_gather") call pointer_in_gather()
  if (which == "complex_parts") call complex_parts()
  if (which == "complex_outputs") call complex_outputs()
  if (which == "complex_sum") call complex_sum()
  if (which == "pointer_through_a_dummy") call pointer_through_a_dummy()
  if (which == "section_of_a_pointer") call section_of_a_pointer()
  if (which == "wide_complex_outputs") call wide_complex_outputs()
  if (which == "only_parts_of_any_type") call only_parts_of_any_type()
  if (which == "only_part_beside_unused_blocks") call only_part_beside_unused_blocks()
  if (which == "only_part_in_gather") call only_part_in_gather()
  if (which == "deferred_length_pointer") call deferred_length_pointer()
  print "(a)", "passed"

contains

  type(cell) function cell_of(owner, place)
    integer, intent(in) :: owner, place
    integer :: n
    n = 100*owner + 10*place
    cell_of = cell(n + 1, n + 2, cmplx(n + 3, n + 4, 8), repeat(achar(65 + owner), 8), n + 5, owner == 0)
  end function

  subroutine expect(holds, what)
    logical, intent(in) :: holds
    character(*), intent(in) :: what
    if (.not. holds) error stop "FAILED: expected "//what
  end subroutine

  subroutine expect_a_refusal(what)
    character(*), intent(in) :: what
    call expect(outcome%status == gridcast_refused, "a refusal of "//what)
    call expect(all(transfer(cells, [0]) == transfer(before, [0])) .and. all(waves == before%wave) &
      .and. all(state%waves == waves) .and. all(state%ripples == waves(1)), "no change by "//what)
  end subroutine

  subroutine point_at_cells(reals, complexes, names, levels, wet)
    real(8), pointer :: reals(:)
    complex(8), pointer :: complexes(:)
    character(8), pointer :: names(:)
    integer, pointer :: levels(:)
    logical, pointer :: wet(:)
    reals => cells%salt
    complexes => cells%wave
    names => cells%name
    levels => cells%level
    wet => cells%wet
  end subroutine

  subroutine point()
    call point_at_cells(view%reals, view%waves, view%names, view%levels, view%wet)
  end subroutine

  subroutine point_at_waves(reals)
    real(8), pointer :: reals(:)
    reals => waves%im
  end subroutine

  subroutine point_at_only_parts(reals, names)
    real(8), pointer :: reals(:)
    character(8), pointer :: names(:)
    reals => heights%metres
    names => labels%text
  end subroutine

  subroutine pointers()
    real(8) :: blocks(6)
    character(8) :: names(6)
    blocks = -1
    names = "other"
    call point()
    call world%broadcast(view%reals, 0, outcome)
    call expect_a_refusal("reals")
    call world%broadcast(view%waves, 0, outcome)
    call expect_a_refusal("complex numbers")
    call world%broadcast(view%names, 0, outcome)
    call expect_a_refusal("strings")
    call world%broadcast(view%levels, 0, outcome)
    call expect_a_refusal("integers")
    call world%broadcast(view%wet, 0, outcome)
    call expect_a_refusal("logicals")
    call world%scatter(blocks, view%reals, 0, outcome=outcome)
    call expect_a_refusal("a scatter of reals")
    call world%scatter(names, view%names, 0, outcome=outcome)
    call expect_a_refusal("a scatter of strings")
    call point_at_waves(view%reals)
    call world%broadcast(view%reals, 0, outcome)
    call expect_a_refusal("imaginary parts")
    call world%scatter(blocks, view%reals, 0, outcome=outcome)
    call expect_a_refusal("a scatter of imaginary parts")
  end subroutine

  subroutine whole_pointers()
    real(8) :: plain(2)
    character(8) :: names(4)
    allocate (heights(2), labels(2))
    heights = height(rank + 1)
    labels = label(cells(1)%name)
    call point_at_only_parts(view%reals, view%names)
    call world%broadcast(view%reals, 0)
    call world%broadcast(view%names, 0)
    call expect(all(heights%metres == 1) .and. all(labels%text == "AAAAAAAA"), "the root's parts")
    names = ["a", "b", "c", "d"]
    call world%scatter(names, view%names, 0)
    call expect(all(labels%text == names(2*rank + 1:2*rank + 2)), "a share of the strings")

    deallocate (cells)
    allocate (cells(0))
    call point()
    plain = 0
    if (rank == 0) call world%scatter([7d0, 8d0], plain, 0, [2, 0], outcome)
    if (rank == 1) call world%scatter([7d0, 8d0], view%reals, 0, [2, 0], outcome)
    call expect(outcome%ok() .and. (rank == 1 .or. all(plain == [7, 8])), "an empty share")
  end subroutine

  subroutine point_at_salt(reals, array)
    real(8), pointer :: reals(:)
    type(cell), pointer :: array(:)
    reals => array%salt
  end subroutine

  ! The array ends where memory begins that cannot be read.
  subroutine pointer_in_gather()
    interface
      type(c_ptr) function aligned_alloc(alignment, bytes) bind(c)
        import
        integer(c_size_t), value :: alignment, bytes
      end function
      integer(c_int) function mprotect(start, bytes, access) bind(c)
        import
        type(c_ptr), value :: start
        integer(c_size_t), value :: bytes
        integer(c_int), value :: access
      end function
    end interface
    integer(c_size_t), parameter :: page = 65536
    integer(c_int8_t), pointer, save :: memory(:)
    type(cell), pointer :: array(:)
    real(8) :: blocks(6)
    call c_f_pointer(aligned_alloc(page, 2*page), memory, [2*page])
    call c_f_pointer(c_loc(memory(page + 1 - 3*storage_size(before)/8)), array, [3])
    array = before
    call point_at_salt(view%reals, array)
    blocks = -1
    call expect(mprotect(c_loc(memory(page + 1)), page, 0) == 0, "a guard")
    call world%allgather(view%reals, blocks, outcome=outcome)
    call expect_a_refusal("an allgather")
    call world%gather(view%reals, blocks, 0, outcome=outcome)
    call expect_a_refusal("a gather")
    call expect(mprotect(c_loc(memory(page + 1)), page, 3) == 0, "the guard to go")
  end subroutine

  subroutine complex_parts()
    real(8) :: blocks(6)
    blocks = -1
    call world%broadcast(state%waves%re, 0, outcome)
    call expect_a_refusal("real parts")
    call world%broadcast(state%waves(2:2)%im, 0, outcome)
    call expect_a_refusal("one imaginary part")
    call world%broadcast(state%ripples%im, 0, outcome)
    call expect_a_refusal("imaginary parts of rank 2")
    call world%scatter(blocks, state%waves%re, 0, outcome=outcome)
    call expect_a_refusal("a scatter")
    call world%broadcast(state%waves, 0)
    call expect(state%waves(3) == (33, 34), "both of the root's parts")
  end subroutine

  subroutine complex_outputs()
    real(8) :: mine(3)
    real(4) :: pair(2)
    mine = -1
    pair = -1
    call world%allreduce(mine, state%waves%re, gridcast_sum, outcome)
    call expect_a_refusal("a sum")
    call world%allgather(pair, state%ripples%re, outcome=outcome)
    call expect_a_refusal("an allgather")
  end subroutine

  ! Kinds 10 and 16, or 16 twice where there is no 10.
  subroutine wide_complex_outputs()
    integer, parameter :: long = selected_real_kind(18), quad = selected_real_kind(33)
    type :: wide_model
      complex(long) :: longs(4)
      complex(quad) :: quads(4)
    end type
    type(wide_model) :: wide
    real(long) :: longs(2)
    real(quad) :: quads(2)
    wide = wide_model((5, 7), (5, 7))
    longs = -1
    quads = -1
    call world%allgather(longs, wide%longs%re, outcome=outcome)
    call expect_a_refusal("long reals")
    call world%allgather(quads, wide%quads%re, outcome=outcome)
    call expect_a_refusal("quadruple reals")
    call expect(all(wide%longs == (5, 7)) .and. all(wide%quads == (5, 7)), "both parts to stay")
  end subroutine

  subroutine complex_sum()
    call world%allreduce(state%waves%re, state%waves%re, gridcast_sum, outcome)
    call expect(all(aimag(state%waves) == aimag(waves)), "the imaginary parts to stay")
  end subroutine

  subroutine share(field)
    real(8) :: field(:)
    call world%broadcast(field, 0, outcome)
  end subroutine

  subroutine pointer_through_a_dummy()
    call point()
    call share(view%reals)
    call expect(all(cells%wave == before%wave), "the other parts to stay")
  end subroutine

  subroutine section_of_a_pointer()
    call point()
    call world%broadcast(view%reals(2:2), 0, outcome)
    call expect(all(cells%wave == before%wave), "the other parts to stay")
  end subroutine

  subroutine point_at_new_only_parts()
    allocate (heights(2), labels(2))
    heights = height(rank + 1)
    labels = label("")
    call point_at_only_parts(view%reals, view%names)
  end subroutine

  subroutine point_at_metres(reals, array)
    real(8), pointer :: reals(:)
    type(height), allocatable, target :: array(:)
    reals => array%metres
  end subroutine

  subroutine deal(blocks)
    type(*) :: blocks(:)
    call world%scatter(blocks, view%reals, 0, outcome=outcome)
  end subroutine

  subroutine only_parts_of_any_type()
    type(height), allocatable, target, save :: every(:)
    type(views) :: whole
    every = [(height(10*i), i=1, 4)]
    call point_at_new_only_parts()
    call point_at_metres(whole%reals, every)
    call deal(whole%reals)
    call expect(outcome%ok() .and. all(heights%metres == 20*rank + [10, 20]), "a share")
  end subroutine

  subroutine only_part_beside_unused_blocks()
    character(8) :: names(4)
    character :: unused
    names = ["a", "b", "c", "d"]
    unused = ""
    call point_at_new_only_parts()
    if (rank == 0) call world%scatter(names, view%names, 0, outcome=outcome)
    if (rank == 1) call world%scatter(unused, view%names, 0, outcome=outcome)
    call expect(outcome%ok() .and. all(labels%text == names(2*rank + 1:2*rank + 2)), "a share")
  end subroutine

  subroutine only_part_in_gather()
    real(8) :: blocks(4)
    blocks = -1
    call point_at_new_only_parts()
    call world%allgather(view%reals, blocks, outcome=outcome)
    call expect(outcome%ok() .and. all(blocks == [1, 1, 2, 2]), "everyone's parts")
  end subroutine

  subroutine deferred_length_pointer()
    type(deferred_view), save :: deferred
    deferred%names => cells%name
    call world%broadcast(deferred%names, 0, outcome)
    call expect(.not. outcome%ok() .or. all(cells%name == "AAAAAAAA"), "the root's names, or no success")
  end subroutine
end program
