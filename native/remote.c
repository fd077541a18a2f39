/* Reductions of fields that are on a device: see model/remote.py. The device is given the boxes of cells that count
 * whole, and says what `summarise` would of each. The rest, such as a polygon's edge, is fetched. */
#include "kernels.h"

typedef struct {
    int64_t row, first, size[3], sides[3], pitch[2];
} RemoteJob;

typedef struct {
    const Selection *selection;
    const int64_t *ghosts;
    Output jobs, described;
} Listing;

static int list_job(void *task, const Job *job) {
    Listing *listing = task;
    const Grid *grid = listing->selection->grid;
    uint8_t keep[TILE_CELLS];
    bool is_cut;
    if (selection_mask(listing->selection, job, keep, &is_cut) < job_cells(job) || is_cut) return 0;
    const Question *question = listing->selection->question;
    int64_t size[3], stored[3], before[3];
    for (int axis = 0; axis < 3; axis++) {
        size[axis] = patch_size(grid, job->patch, axis);
        stored[axis] = size[axis] + 2 * listing->ghosts[axis] + has_axis(halved_axes(question), axis);
        before[axis] = listing->ghosts[axis] + has_axis(job->corner, axis);
    }
    RemoteJob it = {job->patch->row, .pitch = {stored[0], stored[0] * stored[1]}};
    tile_sides(size, it.sides);
    Job some = *job;
    if (is_uneven(grid, question)) /* each row of cells has an area of its own */
        some.size[1] = some.size[2] = it.sides[1] = it.sides[2] = 1;
    for (int axis = 0; axis < 3; axis++) it.size[axis] = some.size[axis];
    for (some.first[2] = job->first[2]; some.first[2] < job->first[2] + job->size[2]; some.first[2] += some.size[2])
        for (some.first[1] = job->first[1]; some.first[1] < job->first[1] + job->size[1];
             some.first[1] += some.size[1]) {
            it.first = some.first[0] + before[0];
            for (int axis = 1; axis < grid->dim; axis++)
                it.first += (some.first[axis] + before[axis]) * it.pitch[axis - 1];
            if (output_add(&listing->jobs, &some, sizeof some) || output_add(&listing->described, &it, sizeof it))
                return -1;
        }
    return 0;
}

static int fold_all(const Listing *listing, PyObject *found, Fold *fold, void *task, uint8_t *done) {
    const Job *jobs = (const Job *)listing->jobs.data;
    size_t count = listing->jobs.size / sizeof *jobs;
    Py_buffer summaries;
    if (PyObject_GetBuffer(found, &summaries, PyBUF_SIMPLE)) return -1;
    int status = (size_t)summaries.len == count * sizeof(Summary) ? 0 : malformed();
    const Summary *all = summaries.buf;
    for (size_t first = 0, end = 0; !status && first < count; first = end) { /* A tile is done whole, or not at all. */
        bool whole = true;
        while (end < count && jobs[end].tile == jobs[first].tile) whole &= all[end++].count >= 0;
        for (size_t at = first; whole && at < end; at++) fold(task, &jobs[at], &all[at]);
        done[jobs[first].tile] = whole;
    }
    PyBuffer_Release(&summaries);
    return status;
}

/* `fields` are the one to reduce and the condition, either of which may be NULL. If a device has summarised any tiles,
 * they have been folded, and `done` has a flag for each tile of the table. */
int reduce_remotely(Mesh *mesh, Question *question, Field *const fields[2], const Selection *selection, Fold *fold,
                    void *task, uint8_t **done) {
    *done = NULL;
    /* A device's job has one shape for all arrays, and one weight for all cells. */
    if (question->body.flags & MIXED || (!question->body.sign && selection->grid->level->marks[0])) return 0;
    PyObject *summarise = attribute(mesh->pieces, NAME("summarise")), *found = NULL;
    Listing listing = {selection};
    Field *first = fields[0] ? fields[0] : fields[1];
    int status = summarise ? 0 : -1;
    if (!status && summarise != Py_None && first && !(status = (listing.ghosts = field_ghosts(first)) ? 0 : -1))
        FOR_PATCHES(patch, mesh->table, &question->body.reach)
            if ((status = selection_visit(selection, patch, list_job, &listing))) break;
    if (!status && listing.jobs.size) {
        found = PyObject_CallFunction(summarise, "OOiy#", field_name(fields[0]), field_name(fields[1]),
                                      question->body.sign, listing.described.data, (Py_ssize_t)listing.described.size);
        if (found != Py_None)
            status = found && (*done = scratch_take(&question->scratch, mesh->table->tiles, 1))
                         ? fold_all(&listing, found, fold, task, memset(*done, 0, mesh->table->tiles))
                         : -1;
    }
    Py_XDECREF(summarise);
    Py_XDECREF(found);
    Py_XDECREF(listing.jobs.owner);
    Py_XDECREF(listing.described.owner);
    return status;
}
