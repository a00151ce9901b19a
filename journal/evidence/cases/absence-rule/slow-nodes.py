from scenario import play

play("slow-nodes", ("2300", "1700"))
