! Livesteer under MPI. This is compiled with the solver, so it uses the solver's own MPI, whichever that is.
module livesteer_mpi
  use, intrinsic :: iso_c_binding
  use mpi
  use livesteer
  implicit none
  private
  public :: livesteer_attach_mpi

  type :: state
    integer :: comm, request
  end type

contains

  !> livesteer_attach, on a duplicate of `comm` that lasts until the next run is attached. Collective.
  !> With mpi_f08, give comm%MPI_VAL.
  subroutine livesteer_attach_mpi(comm, resume, options, stat)
    integer, intent(in) :: comm
    integer(c_int8_t), intent(in), optional :: resume(:)
    character(*), intent(in), optional :: options
    integer, intent(out), optional :: stat
    type(state), pointer, save :: attached => null()
    type(state), pointer :: own, unused
    type(c_funptr) :: posting  ! passed as a constant, it would need a text relocation, which some linkers refuse
    integer :: rank, ranks, code
    posting = c_funloc(post)
    allocate (own)
    call MPI_Comm_dup(comm, own%comm, code)
    call MPI_Comm_rank(comm, rank, code)
    call MPI_Comm_size(comm, ranks, code)
    call livesteer_attach(livesteer_comm(rank, ranks, c_loc(own), c_funloc(minimum), c_funloc(broadcast), &
                                         c_funloc(start), c_funloc(finish)), resume, options, stat, &
                          storage_size(own) / 8, posting)
    code = 0
    if (present(stat)) code = stat
    unused => own
    if (code == 0) then
      unused => attached
      attached => own
    end if
    if (.not. associated(unused)) return
    call MPI_Comm_free(unused%comm, code)
    deallocate (unused)
  end subroutine

  integer(c_int) function minimum(data, values, count) bind(c, name="livesteer_fortran_minimum")
    type(c_ptr), value :: data
    integer(c_int), value :: count
    real(c_double) :: values(count)
    type(state), pointer :: own
    call c_f_pointer(data, own)
    call MPI_Allreduce(MPI_IN_PLACE, values, count, MPI_DOUBLE_PRECISION, MPI_MIN, own%comm, minimum)
  end function

  integer(c_int) function broadcast(data, bytes, count, root) bind(c, name="livesteer_fortran_broadcast")
    type(c_ptr), value :: data
    integer(c_int), value :: count, root
    integer(c_int8_t) :: bytes(count)
    type(state), pointer :: own
    call c_f_pointer(data, own)
    call MPI_Bcast(bytes, count, MPI_BYTE, root, own%comm, broadcast)
  end function

  integer(c_int) function start(data, values, count) bind(c, name="livesteer_fortran_start")
    type(c_ptr), value :: data
    integer(c_int), value :: count
    real(c_double), asynchronous :: values(count)
    type(state), pointer :: own
    call c_f_pointer(data, own)
    call MPI_Iallreduce(MPI_IN_PLACE, values, count, MPI_DOUBLE_PRECISION, MPI_MIN, own%comm, own%request, start)
  end function

  integer(c_int) function post(data, values, count, rank, sends) bind(c, name="livesteer_fortran_post")
    type(c_ptr), value :: data
    integer(c_int), value :: count, rank, sends
    real(c_double), asynchronous :: values(count)
    type(state), pointer :: own
    call c_f_pointer(data, own)
    if (sends /= 0) call MPI_Isend(values, count, MPI_DOUBLE_PRECISION, rank, count, own%comm, own%request, post)
    if (sends == 0) call MPI_Irecv(values, count, MPI_DOUBLE_PRECISION, rank, count, own%comm, own%request, post)
  end function

  integer(c_int) function finish(data, wait, done) bind(c, name="livesteer_fortran_finish")
    type(c_ptr), value :: data
    integer(c_int), value :: wait
    integer(c_int), intent(out) :: done
    type(state), pointer :: own
    logical :: ended
    call c_f_pointer(data, own)
    ended = .true.
    if (wait /= 0) call MPI_Wait(own%request, MPI_STATUS_IGNORE, finish)
    if (wait == 0) call MPI_Test(own%request, ended, MPI_STATUS_IGNORE, finish)
    done = merge(1, 0, ended)
  end function
end module
