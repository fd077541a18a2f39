/* Livesteer under MPI. This is compiled with the solver, so it uses the solver's own MPI, whichever that is. */
#ifndef LIVESTEER_MPI_H
#define LIVESTEER_MPI_H

#include <mpi.h>
#include <stdlib.h>

#include "livesteer.h"

typedef struct {
    MPI_Comm comm;
    MPI_Request request;
} livesteer_mpi_state;

static inline int livesteer_mpi_minimum(void *data, double *values, int count) {
    return MPI_Allreduce(MPI_IN_PLACE, values, count, MPI_DOUBLE, MPI_MIN, ((livesteer_mpi_state *)data)->comm);
}

static inline int livesteer_mpi_broadcast(void *data, void *bytes, int count, int root) {
    return MPI_Bcast(bytes, count, MPI_BYTE, root, ((livesteer_mpi_state *)data)->comm);
}

static inline int livesteer_mpi_start(void *data, double *values, int count) {
    livesteer_mpi_state *state = (livesteer_mpi_state *)data;
    return MPI_Iallreduce(MPI_IN_PLACE, values, count, MPI_DOUBLE, MPI_MIN, state->comm, &state->request);
}

static inline int livesteer_mpi_post(void *data, double *values, int count, int rank, int sends) {
    livesteer_mpi_state *state = (livesteer_mpi_state *)data;
    if (sends) return MPI_Isend(values, count, MPI_DOUBLE, rank, count, state->comm, &state->request);
    return MPI_Irecv(values, count, MPI_DOUBLE, rank, count, state->comm, &state->request);
}

static inline int livesteer_mpi_finish(void *data, int wait, int *done) {
    MPI_Request *request = &((livesteer_mpi_state *)data)->request;
    *done = 1;
    return wait ? MPI_Wait(request, MPI_STATUS_IGNORE) : MPI_Test(request, done, MPI_STATUS_IGNORE);
}

/* livesteer_attach, on a duplicate of `comm` that lasts until the next run is attached. Collective. */
static inline int livesteer_attach_mpi(MPI_Comm comm, const void *resume, size_t resume_bytes, const char *options) {
    static livesteer_mpi_state *attached;
    livesteer_mpi_state *state = (livesteer_mpi_state *)malloc(sizeof *state), *unused = state;
    int code;
    livesteer_comm ranks = {
        0, 0, state, livesteer_mpi_minimum, livesteer_mpi_broadcast, livesteer_mpi_start, livesteer_mpi_finish};
    if (!state || MPI_Comm_dup(comm, &state->comm) != MPI_SUCCESS) {
        free(state);
        return livesteer_fail("the communicator could not be duplicated");
    }
    MPI_Comm_rank(comm, &ranks.rank);
    MPI_Comm_size(comm, &ranks.size);
    code = (livesteer_attach_copying)(&ranks, sizeof *state, livesteer_mpi_post, resume, resume_bytes, options);
    if (!code) {
        unused = attached;
        attached = state;
    }
    if (unused) MPI_Comm_free(&unused->comm);
    free(unused);
    return code;
}

#ifndef LIVESTEER_CHECK_ERRORS
#define livesteer_attach_mpi(...) LIVESTEER_MUST(livesteer_attach_mpi(__VA_ARGS__))
#endif

#endif
