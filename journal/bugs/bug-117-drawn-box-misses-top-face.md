# Bug 117: A box drawn in the console missed 3-D points on the top face

State: fixed

Found by a model, testing the console with surface drifters: 2 of 5 points were set, under a green "applied".

The box ended at the domain's top, and boxes leave out their high faces. It now ends a millionth of the depth beyond, along whichever
axis the map looks.

`test_a_drawn_box_holds_points_on_the_far_face`, in `tests/console/test_values.py`, failed before for both axes and passes now.
