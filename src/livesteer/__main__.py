from livesteer.cli import main

main(prog_name="livesteer")
